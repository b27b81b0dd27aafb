"""dbt cannot share the tests' environment, so it always runs in another process."""

import pytest
from harness import ROOT
from harness.warehouse import with_warehouse
from harness.wheel import alone, installed


@pytest.fixture(scope="session")
def home(tmp_path_factory, worker_id):
    packages = next(ROOT.glob("target/dbt-venv/lib/*/site-packages"), None)
    assert packages, "run tests/setup"
    return installed(tmp_path_factory, worker_id, packages, extra="dbt")


@pytest.fixture(scope="session")
def env(home):
    return alone(home) | {"DO_NOT_TRACK": "1", "DBT_SEND_ANONYMOUS_USAGE_STATS": "false"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with with_warehouse(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster
