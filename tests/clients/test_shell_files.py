"""The shell runs every statement of a file."""

import subprocess

from harness.command_line import command
from harness.open_bugs import open_bug
from harness.site import query, warehouse


@open_bug("loss")
def test_the_shell_stores_a_view_that_follows_a_copy_in_a_file(tmp_path):
    """`reweave sql FILE`, with a COPY and then a CREATE OR REPLACE VIEW, exits with 0 and does not store the view. It
    says nothing. Everybody goes on reading the old view. The same text stores it with `-c`, or from standard input.
    It is neither of the guide's two exceptions. In `Session::run_all` in crates/cli/src/shell/mod.rs, `is_plain`
    takes declarations and queries in any order, and `is_file` does not ask that the file has only declarations.
    """
    with warehouse(tmp_path) as cluster:
        publish = (
            "COPY (SELECT {0} AS night) TO '{1}/night-{0}' STORED AS DELTA;\nCREATE OR REPLACE VIEW report AS "
            "FROM '{1}/night-{0}';\n"
        )
        query(cluster, publish.format(1, tmp_path))
        assert query(cluster, "FROM report") == ["1"]

        (tmp_path / "publish.sql").write_text(publish.format(2, tmp_path))
        done = command("sql", tmp_path / "publish.sql", *cluster.target, stdin=subprocess.DEVNULL)
        assert done.returncode != 0 or query(cluster, "FROM report") == ["2"]
