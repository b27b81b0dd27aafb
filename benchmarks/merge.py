"""A MERGE of 1% into a table of parcels, beside `deltalake` and, with `--peers Spark`, beside Spark.

pip install delta-spark==4.4.1    # into .venv or onto PYTHONPATH; it needs Java, and fetches Delta's jars from Maven
"""

import contextlib
import os
import shutil
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import deltalake
import duckdb
import psutil
import pyarrow.parquet as pq
from harness import Cluster

from .bench import Bench, print_table

Merge = Callable[[Path, Path], object]
FILE_ROWS = 1_000_000
# Each row of the source that is marked as stale is passed over. The hot key's are, since only one may change a parcel.
STATEMENT = """MERGE INTO {target} t USING {source} s ON t.parcel_id = s.parcel_id
    WHEN MATCHED AND s.service <> 'STALE' THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""


def parcels(ids: str, seed: int, service: str = "['GROUND', 'EXPRESS', 'FREIGHT'][1 + h % 3]") -> str:
    return f"""
        SELECT id AS parcel_id, (h % 20000)::INT AS route_id, {service} AS service,
            'customer-' || h % 5000000 AS customer, to_timestamp(1798761600 + id // 40 + h % 3600) AS shipped_at,
            (h % 86400)::INT AS leg_seconds, h % 30000 / 1000 AS kg
        FROM (SELECT id, (hash(id, {seed}) >> 1)::BIGINT AS h FROM ({ids}) ids (id))"""


def sources(count: int) -> dict[str, str]:
    """Nine tenths of each are corrections, and the rest new parcels. A hot key has a third of the former."""
    new = parcels(f"FROM range({count}, {count + count // 1000})", 1)
    scattered = f"SELECT range * 111 FROM range({count * 9 // 1000})"
    hot = parcels(f"SELECT 1::BIGINT FROM range({count * 3 // 1000})", 1, "'STALE'")
    return {
        "scattered": f"{parcels(scattered, 1)} UNION ALL {new}",
        "clustered": f"{parcels(f'FROM range({count - count * 9 // 1000}, {count})', 1)} UNION ALL {new}",
        "hot key": f"{parcels(scattered + ' WHERE range % 3 > 0', 1)} UNION ALL {hot} UNION ALL {new}",
    }


def make(count: int, folder: Path) -> None:
    for start in range(0, count, FILE_ROWS):
        rows = duckdb.sql(parcels(f"FROM range({start}, {min(count, start + FILE_ROWS)})", 0))
        deltalake.write_deltalake(folder / "parcels", rows.to_arrow_table(), mode="append")
    for name, query in sources(count).items():
        duckdb.sql(query).write_parquet(str(folder / f"{name}.parquet"))


def digest(query: str) -> object:
    return duckdb.sql(f"SELECT count(*), sum(hash(*COLUMNS(*))) FROM ({query})").fetchall()


@contextlib.contextmanager
def reweave(scratch: Path, cores: int) -> Iterator[Merge]:
    with Cluster(scratch, cores, memory="512MiB") as cluster:

        def run(table: Path, source: Path) -> None:
            client = cluster.submit(STATEMENT.format(target=f"'{table}'", source=f"'{source}'")).client
            # A wait with a limit looks only every 50 ms.
            assert client.wait(patience_s=None) == 0, client.output()

        yield run


def by_deltalake(table: Path, source: Path) -> None:
    merge = deltalake.DeltaTable(table).merge(
        pq.read_table(source), "t.parcel_id = s.parcel_id", "s", "t", streamed_exec=False
    )
    merge.when_matched_update_all("s.service <> 'STALE'").when_not_matched_insert_all().execute()


@contextlib.contextmanager
def spark(scratch: Path, cores: int) -> Iterator[Merge]:
    from delta import configure_spark_with_delta_pip
    from pyspark.sql import SparkSession

    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    settings = {
        "spark.master": f"local[{cores}]",
        "spark.driver.memory": f"{2 * cores}g",
        "spark.local.dir": str(scratch),
        "spark.sql.warehouse.dir": str(scratch),
        "spark.sql.shuffle.partitions": 4 * cores,
        "spark.sql.parquet.outputTimestampType": "TIMESTAMP_MICROS",
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.databricks.delta.snapshotPartitions": 2,
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
    }
    with configure_spark_with_delta_pip(SparkSession.builder.config(map=settings)).getOrCreate() as session:
        yield lambda table, source: session.sql(
            STATEMENT.format(target=f"delta.`{table}`", source=f"parquet.`{source}`")
        )


def cpu_s() -> float:
    """Of this process and all below it."""
    total = 0.0
    for process in [psutil.Process(), *psutil.Process().children(recursive=True)]:
        with contextlib.suppress(psutil.NoSuchProcess):
            total += sum(process.cpu_times()[:4])
    return total


def timed(bench: Bench, engine: Merge, source: Path, expected: object) -> dict[str, float]:
    with bench.scratch() as scratch:
        table = shutil.copytree(source.with_name("parcels"), scratch / "parcels", copy_function=os.link)
        began, cpu = time.monotonic(), cpu_s()
        engine(table, source)
        figures = {"wall": time.monotonic() - began, "cpu": cpu_s() - cpu}
        assert digest(f"FROM read_parquet({deltalake.DeltaTable(table).file_uris()})") == expected
        return figures


def merge(bench: Bench) -> None:
    """A MERGE of 1% into as many parcels as --scans says, with 512 MiB for each worker."""
    data = bench.kept(f"merge-{bench.scans}", partial(make, bench.scans))
    with bench.scratch() as scratch, contextlib.ExitStack() as stack:
        engines = {"Reweave": stack.enter_context(reweave(scratch, bench.cores)), "deltalake": by_deltalake}
        if "Spark" in bench.peers:
            engines["Spark"] = stack.enter_context(spark(scratch, bench.cores))
        contenders = {}
        for name in bench.chosen(sources(0)):
            source = data / f"{name}.parquet"
            fresh = f"FROM '{source}' WHERE service <> 'STALE'"
            expected = digest(
                f"FROM '{data}/parcels/*.parquet' ANTI JOIN ({fresh}) USING (parcel_id) UNION ALL {fresh}"
            )
            # The others refuse a key that the source has twice, whatever the clauses' conditions.
            for engine in ["Reweave"] if name == "hot key" else engines:
                contenders[name, engine] = partial(timed, bench, engines[engine], source, expected)
        runs = bench.take_turns(contenders)
    print_table(
        [
            {"Source": name, "Engine": engine, "Seconds": it.every("wall"), "CPU seconds": it.every("cpu", 1)}
            for (name, engine), it in runs.items()
        ]
    )
