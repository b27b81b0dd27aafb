"""A data frame in a client's memory, queried and stored, against DuckDB and deltalake in that client's process."""

import shutil
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import deltalake
from harness import Cluster, connect
from harness.package import package
from harness.warehouse import Session, with_warehouse

from .bench import Bench, print_table
from .engines import GIB_PER_CORE, timed
from .results import COLUMNS, DIGEST

QUERY = "SELECT city, count(*) AS n, max(note) AS last FROM frame GROUP BY city ORDER BY city"


def frames(bench: Bench) -> None:
    """A thousand and ten million rows of Arrow, queried and stored from Python."""
    with bench.scratch() as scratch, with_warehouse(scratch, None, bench.cores, memory=f"{GIB_PER_CORE}GiB") as cluster:
        lines = [line for rows in (1000, 10_000_000) for line in measure(bench, cluster, scratch, rows)]
    print_table(lines)


def measure(bench: Bench, cluster: Cluster, scratch: Path, rows: int) -> list[dict[str, Any]]:
    db, reweave = connect(bench.cores), package()
    frame = db.sql(f"SELECT {COLUMNS} FROM range({rows}) t(i)").to_arrow_table(100_000)
    db.register("frame", frame)
    answer, digest = db.sql(QUERY).to_arrow_table(), db.sql(DIGEST.format("frame")).fetchall()
    client, pids = reweave.connect(cluster.address), [process.pid for process in cluster.processes]

    def queried(work: Callable[[], Any]) -> dict[str, float]:
        figures, found = timed(work, pids)
        assert found.to_pylist() == answer.to_pylist()
        return figures

    def stored(work: Callable[[], Any], folder: Path | None = None) -> dict[str, float]:
        figures, _ = timed(work, pids)
        folder = folder or client.sql("DESCRIBE DETAIL t")["location"][0].as_py()
        assert db.sql(DIGEST.format(f"'{folder}/*.parquet'")).fetchall() == digest
        client.sql("DROP TABLE IF EXISTS t")
        shutil.rmtree(str(folder))
        return figures

    def ingest() -> None:
        with Session(cluster) as session, session.connection.cursor() as cursor:
            cursor.adbc_ingest("t", frame)

    ways = {
        "Query, on a cluster": partial(queried, lambda: client.sql(QUERY, frames={"frame": frame})),
        "Query, without": partial(queried, lambda: reweave.sql(QUERY, frames={"frame": frame}, workers=bench.cores)),
        "Query, DuckDB": partial(queried, lambda: db.sql(QUERY).to_arrow_table()),
        "Store, upload": partial(stored, lambda: client.upload("t", frame)),
        "Store, ADBC": partial(stored, ingest),
        "Store, deltalake": partial(stored, lambda: deltalake.write_deltalake(scratch / "t", frame), scratch / "t"),
    }
    return [{"Rows": rows, "Way": way, "s, each run": own.every("wall")} for way, own in bench.take_turns(ways).items()]
