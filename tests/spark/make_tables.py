"""Has real Spark write the small Delta tables in `tables/`, and saves what Spark reads from each in `answers/`.

    pip install delta-spark==4.4.1 pyarrow    # It needs Java, and fetches Delta's jars from Maven.
    python tests/spark/make_tables.py

The tests use only the results, so they need no Spark.
"""

import os
import shutil
import tempfile
from pathlib import Path

import pyarrow.parquet
from delta import configure_spark_with_delta_pip
from pyspark.sql import SparkSession

HERE = Path(__file__).parent
# The log of a shallow clone holds absolute paths, in which the tests replace this folder.
WRITTEN_AT = Path("/tmp/reweave-spark-tables")

ROWS = """
    SELECT id, CAST(id % 2 AS INT) AS part, concat('name ', id) AS name, CAST(id / 4 AS DECIMAL(9, 2)) AS price,
        timestamp_micros(1798761600000000 + id * 1000123) AS at, named_struct('x', id, 'y', -id) AS point,
        array(named_struct('k', id)) AS items, map('a', named_struct('v', id)) AS pairs
    FROM range({}, {}, 1, 1)"""
VECTORS = "'delta.enableDeletionVectors' = 'true'"


def create(properties, partitioning=""):
    return f"CREATE TABLE @ USING DELTA {partitioning} TBLPROPERTIES ({properties}) AS {ROWS.format(0, 40)}"


def mapped(mode):
    return [
        create(f"{VECTORS}, 'delta.columnMapping.mode' = '{mode}'", "PARTITIONED BY (part)"),
        # Two columns swap their names, and so do two fields. A column that is dropped and added again is empty.
        *(f"ALTER TABLE @ RENAME COLUMN {a} TO {b}" for a, b in [("id", "old"), ("price", "id"), ("old", "price")]),
        *(f"ALTER TABLE @ RENAME COLUMN point.{a} TO {b}" for a, b in [("x", "z"), ("y", "x"), ("z", "y")]),
        "ALTER TABLE @ RENAME COLUMN part TO `The Part`",
        "ALTER TABLE @ DROP COLUMN name",
        "ALTER TABLE @ ADD COLUMNS (name STRING, point.z INT)",
        "UPDATE @ SET name = 'new' WHERE price = 7",
    ]


# In each statement, @ is the table.
TABLES = {
    "deletion_vectors": [
        create(VECTORS, "PARTITIONED BY (part)"),
        f"INSERT INTO @ {ROWS.format(40, 80)}",
        "DELETE FROM @ WHERE id % 7 = 0",
        "UPDATE @ SET name = 'updated' WHERE id IN (1, 50)",
        "DELETE FROM @ WHERE id BETWEEN 70 AND 75",
    ],
    "row_groups": [
        "SET parquet.block.row.count.limit = 9000",
        f"CREATE TABLE @ USING DELTA TBLPROPERTIES ({VECTORS}) AS SELECT id DIV 10 AS id FROM range(0, 30000, 1, 1)",
        "RESET parquet.block.row.count.limit",
        "DELETE FROM @ WHERE id % 97 = 0 OR id BETWEEN 890 AND 1810",
    ],
    "mapped_by_name": mapped("name"),
    "mapped_by_id": mapped("id"),
    "shallow_clone": [
        f"CREATE TABLE @ SHALLOW CLONE delta.`{WRITTEN_AT}/deletion_vectors`",
        f"INSERT INTO @ {ROWS.format(80, 84)}",
        "DELETE FROM @ WHERE id = 2",
    ],
    "newer_features": [
        create("'delta.checkpointPolicy' = 'v2', 'delta.checkpointInterval' = '3', 'delta.enableRowTracking' = 'true'"),
        "ALTER TABLE @ SET TBLPROPERTIES ('delta.enableTypeWidening' = 'true', 'delta.enableInCommitTimestamps' = 'true')",
        "ALTER TABLE @ ALTER COLUMN part TYPE BIGINT",
        f"INSERT INTO @ {ROWS.format(40, 44)}",
        "UPDATE @ SET part = 5000000000 WHERE id = 41",
    ],
    # One file for each row, with the values that statistics describe badly.
    "statistics": [
        "CREATE TABLE @ (id BIGINT, name STRING, at TIMESTAMP, price DECIMAL(38, 2), ratio DOUBLE) USING DELTA",
        """INSERT INTO @ VALUES (1, repeat('x', 40) || 'a', TIMESTAMP '2027-01-04 08:00:00.000900',
            123456789012345678901234567890.12, double('NaN'))""",
        "INSERT INTO @ VALUES (2, repeat('x', 32) || '📦', TIMESTAMP '1969-12-31 23:59:59.999500', -0.01, -0.0)",
        "INSERT INTO @ VALUES (3, NULL, NULL, NULL, NULL)",
    ],
    "constrained": [
        "CREATE TABLE @ (id INT NOT NULL COMMENT 'the key', `Code` STRING, day DATE) USING DELTA PARTITIONED BY (day)",
        "ALTER TABLE @ ADD CONSTRAINT sane CHECK (id > 0 AND length(`Code`) = 3 AND day >= '2027-01-01')",
        "INSERT INTO @ VALUES (1, 'abc', DATE '2027-01-01')",
    ],
}


def session():
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    settings = {
        "spark.master": "local[2]",
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.sql.warehouse.dir": tempfile.mkdtemp(),
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.shuffle.partitions": "1",
        "spark.sql.parquet.compression.codec": "zstd",
        "spark.databricks.delta.snapshotPartitions": "1",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    return configure_spark_with_delta_pip(SparkSession.builder.config(map=settings)).getOrCreate()


def main():
    for folder in (WRITTEN_AT, HERE / "tables", HERE / "answers"):
        shutil.rmtree(folder, ignore_errors=True)
    (HERE / "answers").mkdir()
    with session() as spark:

        def save(name, query):
            pyarrow.parquet.write_table(spark.sql(query).toArrow(), HERE / "answers" / f"{name}.parquet")

        for name, statements in TABLES.items():
            table = f"delta.`{WRITTEN_AT / name}`"
            for statement in statements:
                spark.sql(statement.replace("@", table))
            save(name, f"FROM {table}")
        for name, version in [("deletion_vectors", 2), ("mapped_by_name", 0), ("newer_features", 1)]:
            save(f"{name}@{version}", f"FROM delta.`{WRITTEN_AT / name}` VERSION AS OF {version}")
    shutil.copytree(WRITTEN_AT, HERE / "tables", ignore=shutil.ignore_patterns("*.crc"))
    shutil.rmtree(WRITTEN_AT)


if __name__ == "__main__":
    main()
