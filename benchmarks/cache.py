"""The workers' cache of decoded columns: cold and warm, from a disk and from a store that is far away."""

from contextlib import ExitStack
from functools import partial
from pathlib import Path

from answers.tpc import connect_with
from harness import S3, Cluster, Job, connect

from .bench import Bench, print_table
from .engines import GIB_PER_CORE, declarations, timed
from .queries import assert_close_rows, tpc_data

FAR_AWAY = ["--delay-ms", 30, "--bandwidth", 1200]


def cache(bench: Bench) -> None:
    """Passes over TPC-H on fresh clusters, with the cache and without. Warm, at most 0.5 x DuckDB on a disk."""
    data = tpc_data(bench, "tpch", bench.tpc_scale)
    queries = [query for (query,) in connect_with("tpch", 1).sql("SELECT query FROM tpch_queries()").fetchall()]
    db, tables = connect(bench.cores), sorted(files.name for files in data.iterdir())
    for table in tables:
        db.execute(f"CREATE VIEW {table} AS FROM '{data / table}/*.parquet'")

    with bench.scratch() as scratch, S3(scratch / "s3", arguments=FAR_AWAY) as s3:
        for file in data.glob("*/*.parquet"):
            copy = s3.bucket("tpch") / file.relative_to(data)
            copy.parent.mkdir(exist_ok=True)
            copy.hardlink_to(file)

        def start(folder: Path, location: str, *arguments: object) -> Cluster:
            folder.mkdir()
            (folder / "catalog.sql").write_text(";\n".join(declarations({it: f"{location}/{it}" for it in tables})))
            how = {"coordinator_arguments": ["--catalog", folder / "catalog.sql"], "worker_arguments": arguments}
            return Cluster(folder, bench.cores, memory=f"{GIB_PER_CORE}GiB", env=s3.env, **how)

        def run(cluster: Cluster, query: str) -> tuple[dict[str, float], object]:
            def finish() -> Job:
                job = cluster.submit(query)
                job.client.wait(patience_s=None)
                return job

            figures, job = timed(
                finish, [node.process.pid for node in (cluster.coordinator, *cluster.workers.values())]
            )
            return figures, job.wait().rows

        for place, location in {"A disk": str(data), "S3": "s3://tpch"}.items():
            with ExitStack() as running:
                engines = {"DuckDB, on the disk": lambda query: timed(lambda: db.sql(query).to_arrow_table())}
                for name, arguments in {"No cache": ["--cache", 0], "Cache": []}.items():
                    cluster = running.enter_context(start(scratch / f"{place} {name}", location, *arguments))
                    engines[name] = partial(run, cluster)
                lines = []
                for number in range(1, bench.repeats + 2):
                    totals = {name: [0.0, 0.0] for name in engines}
                    for query in queries:
                        answers = {name: engine(query) for name, engine in engines.items()}
                        for name, (figures, rows) in answers.items():
                            assert_close_rows(answers["DuckDB, on the disk"][1], rows)
                            totals[name] = [totals[name][0] + figures["wall"], totals[name][1] + figures["cpu"]]
                    cells = {name: f"{wall:.1f} ({cpu:.0f})" for name, (wall, cpu) in totals.items()}
                    lines.append({f"{place}: s (CPU s) of pass": number, **cells})
                print_table(lines)
