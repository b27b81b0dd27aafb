import pytest
from harness.warehouse import Session, with_warehouse


@pytest.fixture
def cluster(tmp_path):
    """Each test has a warehouse of its own."""
    with with_warehouse(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def sql(cluster):
    with Session(cluster) as session:
        yield session
