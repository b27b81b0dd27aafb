"""Fixtures that every suite may use. Those with the scope of a session are made once in each pytest process."""

import os

import pytest

pytest.register_assert_rewrite("harness", "faults")

from harness import S3, Cluster, Dataset  # noqa: E402


def pytest_xdist_auto_num_workers():
    """Each test runs several processes, but many tests mostly wait."""
    return min(max((os.cpu_count() or 1) // 2, 3), 16)


@pytest.fixture(scope="session")
def data(tmp_path_factory):
    """A small, skewed input for the jobs in jobs/. Do not change its files."""
    return Dataset.generate(tmp_path_factory.mktemp("data"), 300_000)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Three workers, shared by the tests of a module. A test that does harm starts a `Cluster` of its own."""
    with Cluster(tmp_path_factory.mktemp("cluster"), workers=3) as cluster:
        yield cluster


@pytest.fixture
def s3(tmp_path):
    with S3(tmp_path / "s3") as s3:
        yield s3
