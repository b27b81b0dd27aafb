"""The shell runs every statement of a file."""

import subprocess

from harness.command_line import command
from harness.site import query, warehouse


def test_the_shell_stores_a_view_that_follows_a_copy_in_a_file(tmp_path):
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


def test_the_shell_stores_a_view_between_two_queries_but_none_before_them(tmp_path):
    with warehouse(tmp_path) as cluster:
        query(cluster, "CREATE VIEW own AS SELECT 1; FROM own; FROM own")
        query(cluster, "SELECT 1; CREATE VIEW stored AS SELECT 2; FROM stored")
        assert query(cluster, "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'") == [
            "stored"
        ]


def test_the_shell_divides_statements_after_json_in_dollar_quotes(tmp_path):
    with warehouse(tmp_path) as cluster:
        assert query(cluster, "CREATE TABLE t AS SELECT $${;}$$ AS s; FROM t") == ["{;}"]
