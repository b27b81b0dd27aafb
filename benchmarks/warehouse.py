"""Statements on named tables, as their catalog grows."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness import S3, Cluster
from harness.warehouse import Session, with_warehouse

from .bench import Bench, print_table

STATEMENTS = [
    "SELECT 1",
    "CREATE TABLE new AS SELECT 1 AS n",
    "INSERT INTO new VALUES (2)",
    "SELECT sum(n) FROM new",
    "ALTER TABLE new ADD COLUMN m INT",
    "ALTER TABLE new RENAME TO old",
    "CREATE OR REPLACE VIEW v AS FROM old",
    "FROM information_schema.columns WHERE table_name = 'old'",
    "SHOW TABLES",
    "DROP TABLE old",
]
EVERY_COLUMN = "SELECT count(*) FROM information_schema.columns"
WRITERS = 8
DELAY_MS = 30


def timed_ms(sql: Session, statement: str, expected: int | None) -> float:
    began = time.perf_counter()
    rows = sql.table(statement)
    assert expected is None or rows[0].to_pylist() == [expected]
    return 1000 * (time.perf_counter() - began)


def grow(cluster: Cluster, numbers: range) -> None:
    def create(writer: int) -> None:
        with Session(cluster) as sql:
            for number in numbers[writer::WRITERS]:
                sql(f"CREATE TABLE t{number} AS SELECT {number} AS n, 'a' AS s")

    with ThreadPoolExecutor(WRITERS) as writers:
        list(writers.map(create, range(WRITERS)))


def measure(cluster: Cluster, tables: int, repeats: int) -> list[str]:
    with Session(cluster) as sql:
        rounds = [[timed_ms(sql, it, 3 if "sum" in it else None) for it in STATEMENTS] for _ in range(repeats)]
        cells = [f"{statistics.median(times):.0f} ({max(times):.0f})" for times in zip(*rounds, strict=True)]
        return [*cells, f"{timed_ms(sql, EVERY_COLUMN, 2 * tables):.0f}"]


def warehouse(bench: Bench) -> None:
    """Milliseconds for each statement over Flight SQL, by the number of tables: the median, and the worst."""
    columns = {"Statement": [f"`{statement}`" for statement in (*STATEMENTS, EVERY_COLUMN)]}
    with bench.scratch() as scratch, with_warehouse(scratch) as cluster:
        for numbers in (range(10), range(10, 1000), range(1000, 5000)):
            grow(cluster, numbers)
            columns[f"Folder, {numbers.stop:,}"] = measure(cluster, numbers.stop, 3 * bench.repeats)
    with bench.scratch() as scratch, S3(scratch / "s3") as s3:
        s3.bucket("lake")
        with with_warehouse(scratch, "s3://lake/warehouse", env=s3.env) as cluster:
            for numbers in (range(10), range(10, 1000)):
                grow(cluster, numbers)
                s3.misbehave(delay_ms=DELAY_MS)
                columns[f"{DELAY_MS} ms away, {numbers.stop:,}"] = measure(cluster, numbers.stop, 3 * bench.repeats)
                s3.misbehave()
    print_table([dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)])
