"""Servers that others wrote, and a proxy by which ours imitates a service's answer."""

import pytest
from faults.imitation import Imitation
from harness.servers import seaweedfs


@pytest.fixture(scope="module")
def weed(tmp_path_factory):
    """SeaweedFS, with the bucket `data`."""
    with seaweedfs(tmp_path_factory.mktemp("weed")) as server:
        yield server


@pytest.fixture
def imitation(s3):
    """Stands before the bucket `data`, as s3:// and as gs://."""
    s3.bucket("data")
    with Imitation(s3.address) as imitation:
        yield imitation
