"""The outcomes here are those of an append by Spark 4.3.0 with delta-spark 4.5.0."""

import json

import pyarrow as pa
import pytest
from deltalake import DeltaTable

COLUMNS = dict.fromkeys("amnz", pa.int32()) | {
    "b": pa.int64(),
    "p": pa.decimal128(12, 2),
    "f": pa.float32(),
    "g": pa.float64(),
}
ROW = """SELECT 2147483647 AS a, -2147483648 AS m, NULL::INT AS n, 0 AS z, 9223372036854775807 AS b,
    4461221.01 AS p, 1 AS f, '9223372036854775808'::DOUBLE AS g"""
PASS = [
    "n - (a + 1) IS NULL",
    "n + (a + 1) IS NULL",
    "n * (a + 1) IS NULL",
    "(a + 1) % n IS NULL",
    "(n & (a + 1)) IS NULL",
    "(n > (a + 1)) IS NULL",
    "(n = (a + 1)) IS NULL",
    "NULL + (a + 1) IS NULL",
    "(NULL > (a + 1)) IS NULL",
    "(n IN ((a + 1), 1)) IS NULL",
    "(n IN (1, 2, 3, 4, (a + 1))) IS NULL",
    "n + abs(m) IS NULL",
    "n + -m IS NULL",
    "n + CAST(a AS SMALLINT) IS NULL",
    "n + (b + 1) IS NULL",
    "(n + 1) * (a + 1) IS NULL",
    "abs(n) + (a + 1) IS NULL",
    "z + n + (a + 1) IS NULL",
    "p * f = p",
    "p * f > 4461221.005",
    "n + p % z IS NULL",
    "b = g",
    "true OR a + 1 > 0",
]
FAIL = [
    "a + 1 > 0 OR true",
    "NOT (a + 1 > 0 AND false)",
    "a + 1 > 0 OR 1 = 1",
    "(a + 1 > 0 AND a > 0) OR a > 0",
    "(a + 1 > 0 AND z > 0) OR (a > 0 AND z > 0) OR a > 0",
    "CAST(a AS SMALLINT) > 0 OR true",
    "abs(CASE WHEN a > 0 THEN m ELSE 0 END) > 0",
    "abs(-2147483648) > 0",
    "-(-2147483648) > 0",
    "-CASE WHEN a > 0 THEN m ELSE 0 END > 0",
    "g % z IS NOT NULL",
    "g % 0 IS NOT NULL",
    "(a + 1) + n IS NULL",
    "n % (a + 1) IS NULL",
]


@pytest.mark.parametrize("condition", PASS + FAIL)
def test_a_constraint_overflows_in_the_same_unneeded_parts_as_in_spark(cluster, tmp_path, condition):
    DeltaTable.create(tmp_path, pa.schema(COLUMNS))
    [commit] = (tmp_path / "_delta_log").glob("*.json")
    settings = json.dumps({"delta.constraints.c": condition})
    text = commit.read_text().replace('"configuration":{}', f'"configuration":{settings}')
    commit.write_text(text.replace('"minWriterVersion":2', '"minWriterVersion":3'))
    cluster.run(f"COPY ({ROW}) TO '{tmp_path}' STORED AS DELTA OPTIONS ('mode' 'append')", code=int(condition in FAIL))
