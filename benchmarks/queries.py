"""Analysts' queries on a running cluster, against DataFusion in this process."""

import importlib.resources
import math
from decimal import Decimal
from functools import partial

import datafusion
from harness import Cluster, connect

from .bench import print_table, stopwatch

TPCH_TABLES = ["customer", "lineitem", "nation", "orders", "part", "partsupp", "region", "supplier"]
SMALL_QUERIES = {
    "constant": "SELECT 1",
    "filter": "SELECT count(*) FROM orders WHERE o_totalprice > 300000",
    "group and sort": "SELECT o_orderpriority, count(*) AS n FROM orders GROUP BY 1 ORDER BY n",
    "join": "SELECT c_mktsegment, sum(o_totalprice) FROM orders JOIN customer ON o_custkey = c_custkey GROUP BY 1",
    "window": "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY o_clerk ORDER BY o_totalprice) AS r FROM orders)",
}


def duckdb_with_tpch(threads):
    db = connect(threads)
    (extension,) = importlib.resources.files("duckdb_extension_tpch").glob("**/tpch.duckdb_extension")
    db.execute(f"LOAD '{extension}'")
    return db


def tpch_data(bench, scale):
    def make(folder):
        db = duckdb_with_tpch(bench.cores)
        db.execute(f"CALL dbgen(sf = {scale})")
        for table in TPCH_TABLES:
            db.execute(f"COPY {table} TO '{folder}/{table}' (FORMAT parquet, FILE_SIZE_BYTES '256MB')")

    return bench.kept(f"tpch-{scale:g}", make)


def assert_close_rows(expected, actual):
    """Engines give averages different precision, so numbers need only agree to five places or nine digits."""

    def rows(table):
        columns = [[float(v) if isinstance(v, Decimal) else v for v in column.to_pylist()] for column in table.columns]
        return sorted(zip(*columns), key=lambda row: [(value is None, value) for value in row])

    assert expected.shape == actual.shape, f"{actual.shape} rows and columns, not {expected.shape}"
    for wanted, got in zip(rows(expected), rows(actual)):
        same = (a == b or isinstance(a, float) and math.isclose(a, b, abs_tol=1e-5) for a, b in zip(wanted, got))
        assert all(same), f"{got}, not {wanted}"


def compare(bench, folder, queries):
    """The runs of each query on each engine. Reweave's time includes starting the client, but not the cluster."""
    db = connect(bench.cores)
    alone = datafusion.SessionContext(datafusion.SessionConfig().with_target_partitions(bench.cores))
    tables = []
    for table in TPCH_TABLES:
        db.execute(f"CREATE VIEW {table} AS FROM '{folder}/{table}/*.parquet'")
        tables.append(f"CREATE EXTERNAL TABLE {table} STORED AS PARQUET LOCATION '{folder}/{table}/';\n")
        alone.sql(tables[-1]).collect()

    def on_datafusion(query):
        with stopwatch() as figures:
            alone.sql(query).collect()
        return figures

    def on_reweave(query, expected):
        with stopwatch() as figures:
            job = cluster.submit(query)
            job.client.wait(patience_s=None)
        assert_close_rows(expected, job.wait().rows)
        return figures

    with bench.scratch() as scratch:
        (scratch / "catalog.sql").write_text("".join(tables))
        catalog = ["--catalog", scratch / "catalog.sql"]
        with Cluster(scratch, bench.cores, memory="4GiB", coordinator_arguments=catalog) as cluster:
            return {
                name: bench.take_turns(
                    {
                        "Reweave": partial(on_reweave, queries[name], db.sql(queries[name]).to_arrow_table()),
                        "DataFusion": partial(on_datafusion, queries[name]),
                    }
                )
                for name in bench.chosen(queries)
            }


def tpch(bench):
    """The 22 queries of TPC-H against single-process DataFusion. The limit for their total is 1.5 x."""
    listed = duckdb_with_tpch(1).sql("SELECT query_nr, query FROM tpch_queries()").fetchall()
    results = compare(bench, tpch_data(bench, bench.tpch_scale), {f"q{number:02}": query for number, query in listed})

    def row(name, ours, theirs, ours_s, theirs_s):
        return {"Query": name, "Reweave s": ours, "DataFusion s": theirs, "Ratio of medians": ours_s / theirs_s}

    rows = [
        row(name, *(own.every("wall") for own in runs.values()), *(own.median("wall") for own in runs.values()))
        for name, runs in results.items()
    ]
    totals = [sum(runs[engine].median("wall") for runs in results.values()) for engine in ("Reweave", "DataFusion")]
    print(f"Scale {bench.tpch_scale:g}.\n")
    print_table([*rows, row("Sum of medians", *totals, *totals)])


def latency(bench):
    """Small queries against single-process DataFusion. They may take 100 ms longer."""
    print_table(
        [
            {
                "Query": name,
                **{f"{engine} s, each run": own.every("wall", 3) for engine, own in runs.items()},
                "Medians differ by, ms": round(
                    1000 * (runs["Reweave"].median("wall") - runs["DataFusion"].median("wall"))
                ),
            }
            for name, runs in compare(bench, tpch_data(bench, 0.1), SMALL_QUERIES).items()
        ]
    )
