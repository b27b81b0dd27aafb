"""A coordinator that is slow, or whose store is, keeps its lease and blames nobody."""

import time
from urllib.parse import parse_qs, urlsplit

import pytest
from faults.proxy import proxy_before
from harness import Cluster


@pytest.mark.parametrize("slow", ["whole listings", "all listings"])
def test_a_cluster_serves_although_its_job_log_is_slow_to_list(tmp_path, s3, slow):
    """In a bucket with versioning, the lease leaves 115,200 delete markers a day, which a listing must pass."""
    held = []

    def list_slowly(_method, path, _headers):
        query = parse_qs(urlsplit(path).query)
        is_of_the_log = query.get("prefix", [""])[0].startswith("state/log")
        if is_of_the_log and (slow == "all listings" or "start-after" not in query):
            held.append(path)
            time.sleep(7)

    s3.bucket("data")
    with proxy_before(s3, list_slowly) as env:
        cluster = Cluster(tmp_path, coordinators=2, state="s3://data/state", env=env)
        try:
            for node in cluster.coordinators:
                node.start()
            cluster.add_worker()
            assert cluster.run("SELECT 1 AS n", arguments=["--patience", "120s"]).rows["n"].to_pylist() == [1]
            assert held and not any("standing by:" in node.process.output() for node in cluster.coordinators)
        finally:
            cluster.__exit__()
