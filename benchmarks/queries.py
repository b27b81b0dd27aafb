"""Analysts' queries on a running cluster, against other engines."""

import math
import sys
from contextlib import ExitStack
from decimal import Decimal
from functools import partial

import adbc_driver_manager
from answers.tpc import connect_with
from harness import connect

from .bench import print_table
from .engines import ENGINES

TPCH_TABLES = ["customer", "lineitem", "nation", "orders", "part", "partsupp", "region", "supplier"]
SMALL_QUERIES = {
    "constant": "SELECT 1",
    "filter": "SELECT count(*) FROM orders WHERE o_totalprice > 300000",
    "group and sort": "SELECT o_orderpriority, count(*) AS n FROM orders GROUP BY 1 ORDER BY n",
    "join": "SELECT c_mktsegment, sum(o_totalprice) FROM orders JOIN customer ON o_custkey = c_custkey GROUP BY 1",
    "window": "SELECT max(r) FROM (SELECT rank() OVER (PARTITION BY o_clerk ORDER BY o_totalprice) AS r FROM orders)",
}


def tpch_data(bench, scale):
    def make(folder):
        db = connect_with("tpch", bench.cores)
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


def compare(bench, folder, queries, peers):
    """The runs of each query on each engine, all of which have been started before."""
    db = connect(bench.cores)
    tables = {table: folder / table for table in TPCH_TABLES}
    for table, files in tables.items():
        db.execute(f"CREATE VIEW {table} AS FROM '{files}/*.parquet'")

    def checked(engine, query, expected):
        try:
            figures, rows = engines[engine](query)
        except adbc_driver_manager.Error as error:
            # Ballista cannot plan every query.
            print(f"{engine} failed: {error}", file=sys.stderr)
            return {"wall": math.nan, "cpu": math.nan}
        assert_close_rows(expected, rows)
        return figures

    with bench.scratch() as scratch, ExitStack() as running:
        engines = {
            name: running.enter_context(ENGINES[name](scratch / name, tables, bench.cores))
            for name in ["Reweave", "DataFusion", *peers]
        }
        results = {}
        for name in bench.chosen(queries):
            expected = db.sql(queries[name]).to_arrow_table()
            runs = {engine: partial(checked, engine, queries[name], expected) for engine in engines}
            results[name] = bench.take_turns(runs)
        return results


def tpch(bench):
    """The 22 queries of TPC-H. In total: at most 1.5 x single-process DataFusion, and faster than any --peers."""
    listed = connect_with("tpch", 1).sql("SELECT query_nr, query FROM tpch_queries()").fetchall()
    queries = {f"q{number:02}": query for number, query in listed}
    results = compare(bench, tpch_data(bench, bench.tpch_scale), queries, bench.peers)

    rows = [
        {"Query": name, **{f"{engine} s": own.every("wall") for engine, own in runs.items()}}
        for name, runs in results.items()
    ]

    def totals(engine):
        answered = [runs for runs in results.values() if not any(math.isnan(run["wall"]) for run in runs[engine])]

        def total(engine, figure):
            return sum(runs[engine].median(figure) for runs in answered)

        return {
            "Sum of medians": engine,
            "Queries answered": len(answered),
            "Wall s": total(engine, "wall"),
            "CPU s": round(total(engine, "cpu")),
            "Reweave / this, wall, on those": total("Reweave", "wall") / (total(engine, "wall") or math.nan),
        }

    print(f"Scale {bench.tpch_scale:g}.\n")
    print_table(rows)
    print_table([totals(engine) for engine in next(iter(results.values()))])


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
            for name, runs in compare(bench, tpch_data(bench, 0.1), SMALL_QUERIES, []).items()
        ]
    )
