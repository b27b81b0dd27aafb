"""A successor can read what its predecessor has prepared."""

import pytest
from harness.command_line import SMALL, alone, rows
from harness.samples import WAREHOUSE
from harness.site import Site, kill, output_of, sql, wait_until_prepared


@pytest.mark.parametrize("load", ["INSERT INTO t FROM 'a.csv'", "CREATE OR REPLACE TABLE t AS FROM 'a.csv'"])
def test_a_load_of_inferred_text_outlasts_its_coordinator(tmp_path, load):
    (tmp_path / "a.csv").write_text("day,code\n25/01/2027,x9\n")
    rows(alone(tmp_path, "CREATE TABLE t (day TEXT, code TEXT)", *WAREHOUSE))
    with Site(tmp_path) as cluster:
        first = cluster.coordinator(*WAREHOUSE)
        job = cluster.submit("load", load)
        wait_until_prepared(cluster, "load")
        kill(first)
        cluster.coordinator(*WAREHOUSE, address=cluster.addresses[0])
        cluster.workers(1, *SMALL)
        assert job.wait(60) == 0, output_of(cluster, "load")
        assert sql(cluster, "FROM t") == ["25/01/2027,x9"]
