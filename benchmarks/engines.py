"""Engines that answer SQL over folders of Parquet files.

Each is a context that starts the engine, and gives a function from a query to its figures and its rows. The figures
count planning and the rows' way to the client, and for Reweave the start of the client as well.

Two are optional, and need installing:
    pip install pyspark    # into .venv or onto PYTHONPATH; it needs Java
    cargo install --locked ballista-executor
    cargo install --locked ballista-scheduler --features flight-sql
"""

import os
from contextlib import contextmanager

import adbc_driver_flightsql.dbapi
import datafusion
import psutil
import pyarrow
from harness import Cluster, connect
from harness.processes import Process, accepts_connections, free_address

from .bench import stopwatch

GIB_PER_CORE = 4


def declarations(tables):
    return [f"CREATE EXTERNAL TABLE {name} STORED AS PARQUET LOCATION '{files}/'" for name, files in tables.items()]


def timed(work, pids=()):
    """The CPU seconds are this process's, and those of the `pids` and their children."""

    def others_cpu_s():
        return sum(sum(each.cpu_times()[:4]) for it in map(psutil.Process, pids) for each in [it, *it.children(True)])

    before = others_cpu_s()
    with stopwatch() as figures:
        result = work()
    figures["cpu"] += others_cpu_s() - before
    return figures, result


@contextmanager
def reweave(scratch, tables, cores):
    scratch.mkdir()
    (scratch / "catalog.sql").write_text(";\n".join(declarations(tables)))
    catalog = ["--catalog", scratch / "catalog.sql"]
    with Cluster(scratch, cores, memory=f"{GIB_PER_CORE}GiB", coordinator_arguments=catalog) as cluster:
        pids = [process.pid for process in cluster.processes]

        def finish(query):
            job = cluster.submit(query)
            job.client.wait(patience_s=None)
            return job

        def run(query):
            figures, job = timed(lambda: finish(query), pids)
            return figures, job.wait().rows

        yield run


@contextmanager
def duckdb(_, tables, cores):
    db = connect(cores)
    for name, files in tables.items():
        db.execute(f"CREATE VIEW {name} AS FROM '{files}/**/*.parquet'")
    yield lambda query: timed(lambda: db.sql(query).to_arrow_table())


@contextmanager
def datafusion_alone(_, tables, cores):
    session = datafusion.SessionContext(datafusion.SessionConfig().with_target_partitions(cores))
    for declaration in declarations(tables):
        session.sql(declaration).collect()
    yield lambda query: timed(lambda: session.sql(query).to_arrow_table())


@contextmanager
def ballista(scratch, tables, cores):
    """One executor with all the cores, so that no shuffle has to leave its process."""
    address = free_address()
    port, flight, grpc, health = (one.split(":")[1] for one in [address, *(free_address() for _ in range(3))])
    local = ["--bind-host", "127.0.0.1", "--external-host", "127.0.0.1", "--log-level-setting", "warn"]
    scheduler = ["ballista-scheduler", *local, "--bind-port", port, "--flight-sql"]
    scheduler += ["--finished-job-data-clean-up-interval-seconds", 2]
    executor = ["ballista-executor", *local, "--scheduler-host", "127.0.0.1", "--scheduler-port", port]
    executor += ["--bind-port", flight, "--bind-grpc-port", grpc, "--bind-health-port", health]
    executor += ["--vcores", cores, "--work-dir", scratch]
    with Process(scheduler, scratch / "scheduler.log") as scheduler:
        scheduler.wait_until(lambda: accepts_connections(address), "Ballista to listen")
        with (
            Process(executor, scratch / "executor.log") as executor,
            adbc_driver_flightsql.dbapi.connect(f"grpc://{address}", autocommit=True) as connection,
            connection.cursor() as cursor,
        ):

            def answer(query):
                # By parts, because it announces the wrong schema for the whole.
                parts = []
                for part in cursor.adbc_execute_partitions(query)[0]:
                    cursor.adbc_read_partition(part)
                    parts.append(cursor.fetch_arrow_table())
                return pyarrow.concat_tables(parts) if parts else pyarrow.table({})

            executor.wait_until(lambda: accepts_connections(f"127.0.0.1:{grpc}"), "Ballista's executor to listen")
            for statement in [f"SET datafusion.execution.target_partitions = {cores}", *declarations(tables)]:
                answer(statement)
            yield lambda query: timed(lambda: answer(query), [scheduler.pid, executor.pid])


def spark_session(scratch, cores):
    """In local mode, with its default settings."""
    from pyspark.sql import SparkSession

    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    settings = {
        "spark.master": f"local[{cores}]",
        "spark.driver.memory": f"{GIB_PER_CORE * cores // 2}g",
        "spark.local.dir": str(scratch),
        "spark.sql.warehouse.dir": str(scratch),
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        # Shuffle files are deleted only when the driver collects its garbage.
        "spark.cleaner.periodicGC.interval": "30s",
    }
    return SparkSession.builder.config(map=settings).getOrCreate()


def java_pids():
    return [child.pid for child in psutil.Process().children() if child.name() == "java"]


@contextmanager
def spark(scratch, tables, cores):
    with spark_session(scratch, cores) as session:
        for name, files in tables.items():
            session.read.parquet(str(files)).createTempView(name)
        yield lambda query: timed(lambda: session.sql(query).toArrow(), java_pids())


ENGINES = {"Reweave": reweave, "DuckDB": duckdb, "DataFusion": datafusion_alone, "Ballista": ballista, "Spark": spark}
