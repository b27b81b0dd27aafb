"""A parameter of the Python package stays one value or one name, and none hides a part of its script."""

import pytest
from harness.command_line import command
from harness.package import package
from harness.warehouse import with_warehouse

reweave = package()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with with_warehouse(tmp_path_factory.mktemp("parameters"), workers=1) as cluster:
        client = reweave.connect(cluster.address)
        client.sql("CREATE TABLE t_1 AS SELECT 1 AS n")
        yield client


@pytest.mark.parametrize(
    ("script", "value"),
    [
        ("SELECT n FROM t_1 WHERE n = ${v}", "0 OR true"),
        ("SELECT n FROM t_1 WHERE n = ${v} AND false", "1--"),
        ("SELECT n FROM t_1 WHERE n = ${v}", "(FROM t_1)"),
        ("SELECT n FROM t_${v}", "1,range(2)"),
        ("SELECT 2 ${v} - 1", ""),
        ("SELECT ${v}'a'", "E"),
        (
            "COPY (SELECT 1 AS n, 2 AS m) TO '${to}' STORED AS DELTA PARTITIONED BY (n) "
            "OPTIONS (mode 'overwrite', replace_where 'n = ${v}')",
            "1 OR true",
        ),
    ],
)
def test_a_parameter_cannot_add_sql(client, tmp_path, script, value):
    with pytest.raises(reweave.Error, match="must be one value or one name") as raised:
        client.sql(script, parameters={"v": value, "to": tmp_path})
    assert raised.value.exit_code == 2


@pytest.mark.parametrize(
    ("script", "value", "expected"),
    [
        ("SELECT 2-${v}", -1, 3),
        ("SELECT ${v}", 1e-05, 1e-05),
        ("SELECT ${v}", True, True),
        ("SELECT ${v}", "'it''s'", "it's"),
        ("SELECT '${v}'", "' OR true --", "' OR true --"),
        ("FROM ${v}", 'public."t_1"', 1),
        ("FROM t_${v}", 1, 1),
    ],
)
def test_a_value_or_a_name_is_filled_in(client, script, value, expected):
    assert client.sql(script, parameters={"v": value})[0].to_pylist() == [expected]


def test_a_comment_in_a_value_of_set_ends_with_that_value():
    script = "SELECT count(*) + ${a} AS n FROM range(5) WHERE value < ${a} AND value > 0"
    done = command("sql", "--workers", 1, "--format", "csv", "--set", "a=2 -- c", "-c", script)
    assert done.stdout.split() == ["n", "3"], done.stderr
