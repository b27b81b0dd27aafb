"""Points dbt's fixtures at the cluster."""

import os

import pytest


@pytest.fixture(scope="class")
def dbt_profile_target():
    return {"type": "reweave", "coordinator": os.environ["COORDINATOR"], "threads": 4}


@pytest.fixture(scope="class")
def logs_dir(tmp_path_factory):
    """dbt's own fixture would write into the repository."""
    os.environ["DBT_LOG_PATH"] = str(tmp_path_factory.mktemp("logs"))
    return os.environ["DBT_LOG_PATH"]
