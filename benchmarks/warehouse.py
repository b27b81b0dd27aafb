"""Times each statement on named tables as the catalog grows: `.venv/bin/python benchmarks/warehouse.py`."""

import argparse
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from harness import S3, Cluster
from harness.warehouse import Session, with_warehouse

STATEMENTS = [
    "SELECT 1",
    "CREATE TABLE new AS SELECT 1 AS n",
    "INSERT INTO new VALUES (2)",
    "SELECT sum(n) FROM new",
    "ALTER TABLE new ADD COLUMN m INT",
    "ALTER TABLE new RENAME TO old",
    "CREATE OR REPLACE VIEW v AS FROM old",
    "SELECT * FROM information_schema.columns WHERE table_name = 'old'",
    "SHOW TABLES",
    "DROP TABLE old",
]
WRITERS = 8


def timed_ms(sql: Session, statement: str) -> float:
    began = time.perf_counter()
    sql.table(statement)
    return 1000 * (time.perf_counter() - began)


def grow(cluster: Cluster, numbers: range) -> None:
    def create(writer: int) -> None:
        with Session(cluster) as sql:
            for number in numbers[writer::WRITERS]:
                sql(f"CREATE TABLE t{number} AS SELECT {number} AS n, 'a' AS s")

    began = time.perf_counter()
    with ThreadPoolExecutor(WRITERS) as writers:
        list(writers.map(create, range(WRITERS)))
    print(f"\n{numbers.stop} tables. {WRITERS} writers made {len(numbers) / (time.perf_counter() - began):.1f} a second")


def measure(sql: Session, tables: int, repeats: int) -> None:
    rounds = [[timed_ms(sql, statement) for statement in STATEMENTS] for _ in range(repeats)]
    for statement, times in zip(STATEMENTS, zip(*rounds, strict=True), strict=True):
        print(f"{statistics.median(times):7.0f} ms, at worst {max(times):5.0f}   {statement}")
    began, every_column = time.perf_counter(), "SELECT count(*) FROM information_schema.columns"
    assert sql(every_column) == [(2 * tables,)]
    print(f"{1000 * (time.perf_counter() - began):7.0f} ms, once             {every_column}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tables", type=int, nargs="+", default=[10, 1000, 5000])
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--delay-ms", type=int, help="use a bucket whose every answer takes this long")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        folder, location, env = Path(stack.enter_context(tempfile.TemporaryDirectory())), None, {}
        if arguments.delay_ms is not None:
            s3 = stack.enter_context(S3(folder / "s3"))
            s3.bucket("lake")
            location, env = "s3://lake/warehouse", s3.env
        cluster = stack.enter_context(with_warehouse(folder, location, env=env))
        for had, tables in zip([0, *arguments.tables], arguments.tables, strict=False):
            grow(cluster, range(had, tables))
            if location:
                s3.misbehave(delay_ms=arguments.delay_ms)
            with Session(cluster) as sql:
                measure(sql, tables, arguments.repeats)
            if location:
                s3.misbehave()


if __name__ == "__main__":
    main()
