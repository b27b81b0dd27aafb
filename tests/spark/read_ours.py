"""Checks that Spark and DuckDB read what each mode of COPY writes. The tests check Polars and `deltalake`.

pip install delta-spark==4.4.1 pyarrow pandas duckdb==1.5.5 duckdb-extension-delta==1.5.5
python tests/spark/read_ours.py
"""

import subprocess
import tempfile
from pathlib import Path

import duckdb
import duckdb_extension_delta
from make_tables import HERE, session

REWEAVE = HERE.parent.parent / "target" / "release" / "reweave"
ROWS = """
    SELECT value AS id, DATE '2027-01-0{day}' AS day, 'name ' || value AS name, CAST(value / 4.0 AS DECIMAL(30, 2)) AS price,
        CAST(CASE WHEN value = 21 THEN 'NaN' ELSE '0.5' END AS DOUBLE) AS ratio, {{'x': value}} AS point, [value] AS items,
        TIMESTAMP '2027-01-04 08:00:00.000900' AS at {more}
    FROM range({first}, {first} + 2)"""
# Each write, and the ids that the table then holds.
STEPS = [
    ({"day": 1, "first": 10}, "PARTITIONED BY (day)", [10, 11]),
    ({"day": 2, "first": 20}, "OPTIONS ('mode' 'append')", [10, 11, 20, 21]),
    ({"day": 1, "first": 30}, "OPTIONS ('mode' 'overwrite_partitions')", [20, 21, 30, 31]),
    (
        {"day": 3, "first": 40, "more": ", 'new' AS note"},
        "OPTIONS ('mode' 'append', 'merge_schema' 'true')",
        [20, 21, 30, 31, 40, 41],
    ),
    (
        {"day": 1, "first": 50, "more": ", NULL AS note"},
        "OPTIONS ('replace_where' 'day <> ''2027-01-02''')",
        [20, 21, 50, 51],
    ),
    ({"day": 1, "first": 60, "more": ", NULL AS note"}, "", [60, 61]),
    ({"day": 1, "first": 70}, "OPTIONS ('overwrite_schema' 'true')", [70, 71]),
]
# These skip files by their statistics.
CONDITIONS = {
    "true": lambda id: True,
    "id = 21 OR name = 'name 31' OR price = 12.75": lambda id: id in (21, 31, 51),
    "t.at > TIMESTAMP_NTZ '2027-01-04 08:00:00.000500'": lambda id: True,
    "ratio > 1": lambda id: id == 21,
}


def main():
    duck = duckdb.connect()
    duck.load_extension(str(next(Path(duckdb_extension_delta.__file__).parent.rglob("*.duckdb_extension"))))
    with tempfile.TemporaryDirectory() as table, session() as spark:
        for rows, clauses, ids in STEPS:
            script = f"COPY ({ROWS.format(**{'more': ''} | rows)}) TO '{table}' STORED AS DELTA {clauses}"
            subprocess.run([REWEAVE, "run", "-", "--workers", "1"], input=script, text=True, check=True)
            for condition, passes in CONDITIONS.items():
                query = f"SELECT id, point.x, name FROM {{}} t WHERE {condition} ORDER BY id"
                expected = [(id, id, f"name {id}") for id in ids if passes(id)]
                by_spark = [tuple(row) for row in spark.sql(query.format(f"delta.`{table}`")).collect()]
                by_duckdb = duck.sql(query.format(f"delta_scan('{table}')").replace("_NTZ", "")).fetchall()
                assert by_spark == by_duckdb == expected, (clauses, condition, by_spark, by_duckdb)
        # Spark can go on from there.
        spark.sql(f"DESCRIBE HISTORY delta.`{table}`").collect()
        spark.sql(f"DELETE FROM delta.`{table}` WHERE id = 70")
    print("Spark and DuckDB read every version as expected")


if __name__ == "__main__":
    main()
