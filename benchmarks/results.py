"""A large result on its way to a client, against DuckDB in that client's process."""

import subprocess
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pyarrow
from harness import REWEAVE, Cluster, connect
from harness.clients import flight
from harness.package import package

from .bench import Bench, print_table
from .engines import GIB_PER_CORE, timed

ROWS = 10_000_000
COLUMNS = """i AS id, (hash(i) % 100000)::INT AS customer, 'city ' || hash(i * 3) % 500 AS city,
    (hash(i * 7) % 1000000) / 100.0 AS amount,
    TIMESTAMP '2027-01-01' + to_seconds((hash(i * 5) % 30000000)::BIGINT) AS paid,
    DATE '2020-01-01' + (i % 2000)::INT AS day, md5(i::VARCHAR)[:12] AS note"""
DIGEST = "SELECT count(*), sum(hash(id, customer::INT, city, amount, paid::TIMESTAMP, day::DATE, note)) FROM {}"


def results(bench: Bench) -> None:
    """Ten million rows, fetched as Arrow or printed as text. That may take 1.2 x as long as in DuckDB."""
    db = connect(bench.cores)

    def make(folder: Path) -> None:
        db.execute(f"COPY (SELECT {COLUMNS} FROM range({ROWS}) t(i)) TO '{folder}/orders.parquet'")

    query = f"SELECT * FROM '{bench.kept('results', make)}/orders.parquet'"
    expected = db.sql(DIGEST.format(f"({query})")).fetchall()

    with bench.scratch() as scratch, Cluster(scratch, bench.cores, memory=f"{GIB_PER_CORE}GiB") as cluster:
        pids = [process.pid for process in cluster.processes]

        def run(form: str) -> Path:
            command = [REWEAVE, "run", "-", "--coordinator", cluster.address, "--format", form]
            with (scratch / f"rows.{form}").open("wb") as rows:
                subprocess.run(command, input=query.encode(), stdout=rows, stderr=subprocess.DEVNULL, check=True)
            return scratch / f"rows.{form}"

        def in_python() -> pyarrow.Table:
            return package().connect(cluster.address).sql(query, progress=False)

        def by_adbc() -> pyarrow.Table:
            with flight(cluster) as connection, connection.cursor() as cursor:
                cursor.execute(query)
                return cursor.fetch_arrow_table()

        def copy(form: str) -> Path:
            db.execute(f"COPY ({query}) TO '{scratch}/rows.{form}'")
            return scratch / f"rows.{form}"

        def checked(work: Callable[[], Path | pyarrow.Table]) -> dict[str, float]:
            figures, rows = timed(work, pids)
            db.register("fetched", db.sql(f"FROM '{rows}'") if isinstance(rows, Path) else rows)
            assert db.sql(DIGEST.format("fetched")).fetchall() == expected
            db.unregister("fetched")
            for file in scratch.glob("rows.*"):
                file.unlink()
            return figures

        def in_duckdb() -> pyarrow.Table:
            return db.sql(query).to_arrow_table()

        ways = {"Python": (in_python, in_duckdb), "ADBC": (by_adbc, in_duckdb)}
        ways |= {form.upper(): (partial(run, form), partial(copy, form)) for form in ("csv", "json")}
        lines = []
        for name in bench.chosen(ways):
            ours, theirs = (partial(checked, work) for work in ways[name])
            runs = bench.take_turns({"Reweave": ours, "DuckDB": theirs})
            walls = {f"{engine} s, each run": own.every("wall") for engine, own in runs.items()}
            ratio = runs["Reweave"].median("wall") / runs["DuckDB"].median("wall")
            lines.append({"Way": name, **walls, "Ratio": ratio})
    print_table(lines)
