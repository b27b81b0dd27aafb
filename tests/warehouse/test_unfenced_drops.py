"""A `DROP` that cannot write its fence into the table."""

import errno

from faults import FailingCalls
from harness.command_line import SMALL, both, in_warehouse, rows
from harness.open_bugs import open_bug
from harness.samples import WAREHOUSE
from harness.site import Site, sql, wait_until


@open_bug("loss", "the INSERT gave 0 for a row that no table has")
def test_no_insert_is_confirmed_into_a_table_whose_drop_could_not_write_its_fence(tmp_path):
    """The INSERT pauses in its commit. Meanwhile the table is dropped, and brought back from its folder."""
    for folder, is_read_only in both(tmp_path):
        rows(in_warehouse(folder, "CREATE TABLE t AS SELECT 1 AS id"))
        [table] = folder.glob("warehouse/tables/*")
        commit = f"{table}/_delta_log/.{1:020}.json*"
        pause = FailingCalls(folder, hold=f"sync {commit}")
        refusal = FailingCalls(folder, fail=f"open {commit}", error=errno.EROFS)
        with Site(folder) as site:
            site.coordinator(*WAREHOUSE, env=pause.env), site.workers(1, *SMALL)
            job = site.submit("load", "INSERT INTO t VALUES (2)")
            wait_until(lambda at=pause: at.struck, "the commit")
            drop = in_warehouse(folder, "DROP TABLE t", env=refusal.env if is_read_only else None)
            assert refusal.struck == is_read_only
            # Whoever is told that the DROP has failed does not go on.
            if drop.returncode != 0 and is_read_only:
                return
            rows(drop), rows(in_warehouse(folder, f"CREATE TABLE t AS FROM '{table}'"))
            pause.heal()
            outcome = job.wait(120), sql(site, "FROM t ORDER BY id")
        assert not (is_read_only and outcome == (0, ["1"])), "the INSERT gave 0 for a row that no table has"
        assert outcome in [(1, ["1"]), (0, ["1", "2"])]
