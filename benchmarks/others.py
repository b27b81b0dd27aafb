"""The nightly job in other engines, which write Parquet. Their start is not timed, and Reweave's is."""

import re
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import datafusion
import pyarrow.dataset
from harness import Dataset, assert_same_rows, job_files

from .bench import Bench, print_table
from .engines import java_pids, spark_session, timed
from .jobs import in_duckdb, times

# How to split the hot hub by hand: rank inside bands of delay, and add the rows of the later bands.
BANDED = [
    """CREATE VIEW banded AS
    SELECT *, CASE WHEN delay_ms IS NULL THEN -1000 - scan_id % 8
        ELSE CAST(sign(delay_ms) * ceil(4 * ln(1 + abs(delay_ms))) AS BIGINT) END AS band FROM delays""",
    """CREATE VIEW bands AS
    SELECT hub_id, band, sum(n) OVER (PARTITION BY hub_id) AS hub_scans,
        sum(n) OVER (PARTITION BY hub_id ORDER BY band DESC ROWS UNBOUNDED PRECEDING) - n AS later
    FROM (SELECT hub_id, band, count(delay_ms) AS n FROM banded GROUP BY hub_id, band)""",
    """CREATE VIEW ranked AS
    SELECT /*+ BROADCAST(b) */ d.*, b.later + d.place AS delay_rank, b.hub_scans
    FROM (SELECT *, rank() OVER (PARTITION BY hub_id, band ORDER BY delay_ms DESC) AS place FROM banded) d
    JOIN bands b ON d.hub_id <=> b.hub_id AND d.band = b.band""",
]


def statements(kind: str) -> list[str]:
    """Those of jobs/tables.sql. Ranks are cast, since they are unsigned in DataFusion and 32 bits wide in Spark."""
    script = re.sub(r"--.*", "", job_files("nightly")[0].read_text())
    script = re.sub(r"(rank\(\) OVER \(.*?\))", r"CAST(\1 AS BIGINT)", script)
    return re.findall(f"{kind}[^;]*", script)


def in_datafusion(cores: int, data: Dataset, output: Path) -> None:
    session = datafusion.SessionContext(datafusion.SessionConfig().with_target_partitions(cores))
    for sql in [*statements("CREATE"), f"COPY ({data.query('nightly')}) TO '{output}/' STORED AS PARQUET"]:
        located = sql.replace("${input}", str(data.folder)).replace("/scans/'", "/scans/*.zst'")
        as_ms = r"CAST(arrow_cast(\1, 'Timestamp(Millisecond, None)') AS BIGINT)"
        session.sql(re.sub(r"epoch_ms\((.*?)\)", as_ms, located)).collect()


def in_polars(data: Dataset, output: Path) -> None:
    import polars as pl  # Only now, since it counts the cores once.

    c = pl.col
    schema: dict[str, Any] = dict.fromkeys(["scan_id", "parcel_id", "leg"], pl.Int64)
    schema |= {"hub_id": pl.Int32, "event": pl.String, "scanned_at": pl.String}
    at_ms = c.scanned_at.str.to_datetime("%Y-%m-%dT%H:%M:%S%.3fZ", time_unit="ms").dt.epoch("ms")
    tail = c.delay_rank * 20 <= c.hub_scans
    (
        pl.scan_ndjson(f"{data.folder}/scans/*.zst", schema=schema)
        .filter(c.event.ne_missing("TEST"))
        .join(pl.scan_parquet(f"{data.folder}/parcels/*.parquet"), on="parcel_id", how="left")
        .with_columns(delay_ms=at_ms - c.shipped_at.dt.epoch("ms") - c.leg * c.leg_seconds * 1000)
        .with_columns(
            hub_scans=c.delay_ms.count().over("hub_id").cast(pl.Int64),
            delay_rank=c.delay_ms.rank("min", descending=True).over("hub_id").cast(pl.Int64),
        )
        .with_columns(c.delay_rank.fill_null(c.hub_scans + 1))
        .group_by("hub_id", "route_id")
        .agg(
            scans=pl.len(),
            total_delay_ms=pl.when(c.delay_ms.count() > 0).then(c.delay_ms.sum()),
            worst_delay_ms=c.delay_ms.max(),
            worst_rank=c.delay_rank.min(),
            tail_scans=tail.sum(),
            tail_parcels=c.parcel_id.filter(tail).drop_nulls().n_unique(),
            audit=((c.scan_id % 1000003 + 1) * (c.delay_rank % 999983 + 1) % 1000033).sum(),
        )
        .with_columns(route_rank=c.tail_scans.rank("min", descending=True).over("hub_id"))
        .sink_parquet(output / "part.parquet", mkdir=True)
    )


def in_spark(session: Any, by_hand: bool, data: Dataset, output: Path) -> None:
    session.conf.set("spark.sql.session.timeZone", "UTC")
    session.conf.set("spark.sql.autoBroadcastJoinThreshold", -1)
    session.conf.set("spark.sql.join.preferSortMergeJoin", not by_hand)
    session.conf.set("spark.sql.adaptive.maxShuffledHashJoinLocalMapThreshold", "64m" if by_hand else "0")
    columns = re.split("[()]", statements("CREATE EXTERNAL TABLE scans")[0])[1].replace("VARCHAR", "STRING")
    session.read.schema(columns).json(f"{data.folder}/scans/").createOrReplaceTempView("scans")
    session.read.parquet(f"{data.folder}/parcels").createOrReplaceTempView("parcels")
    delays, ranked = statements("CREATE VIEW")
    delays = re.sub(r"epoch_ms\((.*?)\)", r"unix_millis(CAST(\1 AS TIMESTAMP))", delays)
    for view in [delays, *(BANDED if by_hand else [ranked])]:
        session.sql(view.replace("CREATE VIEW", "CREATE OR REPLACE TEMP VIEW"))
    session.sql(data.query("nightly")).write.parquet(str(output))


def others(bench: Bench) -> None:
    """The nightly job against DuckDB, Polars, DataFusion and, with `--peers Spark`, Spark."""
    data = bench.dataset()
    expected = bench.answer(data, "nightly")

    def checked(job: Callable[..., None], *arguments: object) -> dict[str, float]:
        with bench.scratch() as scratch:
            figures, _ = timed(partial(job, *arguments, data, scratch / "out"), java_pids())
            assert_same_rows(expected, pyarrow.dataset.dataset(scratch / "out").to_table())
        return figures

    engines: dict[str, Callable[[], object]] = {
        "Reweave": lambda: bench.run_job(data, "nightly")[0],
        "DuckDB": partial(in_duckdb, bench, data, "nightly"),
        "Polars": partial(checked, in_polars),
        "DataFusion": partial(checked, in_datafusion, bench.cores),
    }
    with bench.scratch() as scratch, ExitStack() as stack:
        if "Spark" in bench.peers:
            session = stack.enter_context(spark_session(scratch, bench.cores))
            engines["Spark, skew split by hand"] = partial(checked, in_spark, session, True)
            engines["Spark"] = partial(checked, in_spark, session, False)
        runs = bench.take_turns({name: engines[name] for name in ["Reweave", *bench.chosen(engines)]})
    ours = runs["Reweave"].median("wall")
    print_table([{"Engine": name, **times(own), "/ Reweave": own.median("wall") / ours} for name, own in runs.items()])
