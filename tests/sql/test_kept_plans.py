"""A query that is sent again may reuse its plan. It must still see all that has changed."""

import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster
from harness.warehouse import Session, with_warehouse


def value(cluster: Cluster, script: str, **how: object) -> object:
    return cluster.query(script, **how).rows.column(0)[0].as_py()


@pytest.mark.parametrize(
    "script",
    [
        "SELECT now()::VARCHAR",
        "SELECT current_time::VARCHAR",
        "SELECT (SELECT max(current_timestamp) FROM range(3))::VARCHAR",
        "SELECT * FROM (VALUES (now()::VARCHAR))",
        "SELECT max(t)::VARCHAR FROM generate_series(now() - INTERVAL 1 DAY, now(), INTERVAL 1 DAY) s(t)",
        "CREATE FUNCTION moment() RETURNS TIMESTAMP RETURN now(); SELECT moment()::VARCHAR",
        "CREATE VIEW v AS SELECT now() AS t; SELECT t::VARCHAR FROM v",
        "SELECT random()",
        "SELECT uuid()",
    ],
)
def test_the_time_and_chance_move_on(cluster: Cluster, script: str) -> None:
    assert len({time.sleep(0.01) or value(cluster, script) for _ in range(3)}) == 3


def test_changed_files_parameters_and_dialects_are_seen(cluster: Cluster, tmp_path: Path) -> None:
    script = f"SELECT max(x)::VARCHAR || '${{unit}}' FROM '{tmp_path}/'"
    for name, x, unit, expected in [
        ("a", 1, "m", "1m"),
        ("b", 2, "m", "2m"),
        ("b", 2, "s", "2s"),
        ("a", 3.5, "s", "3.5s"),
    ]:
        pq.write_table(pa.table({"x": [x]}), tmp_path / f"{name}.parquet")
        assert [value(cluster, script, parameters={"unit": unit}) for _ in range(2)] == [expected] * 2
    assert value(cluster, "SELECT 7 / 2", options={"dialect": 2}) == 3.5
    cluster.query("SELECT 7 / 2", code=2)


def test_changed_tables_and_views_are_seen(tmp_path: Path) -> None:
    with with_warehouse(tmp_path) as cluster, Session(cluster) as run:
        run("CREATE TABLE t AS SELECT 1 AS x", "CREATE VIEW v AS SELECT sum(x) AS total FROM t")
        for change, expected in [
            ("INSERT INTO t VALUES (2)", 3),
            ("CREATE OR REPLACE VIEW v AS SELECT max(x) AS total FROM t", 2),
            ("DELETE FROM t WHERE x = 2", 1),
            ("CREATE OR REPLACE TABLE t AS SELECT 9 AS x", 9),
        ]:
            run("FROM v", change)
            assert run("FROM v") == run("FROM v") == [(expected,)]
