"""Runs benchmarks on this machine, checks every answer, and prints each run in Markdown tables.

What is compared takes turns, on the same cores, with the input in the page cache. A wrong answer ends the benchmark.
For a rehearsal: benchmarks/run --scans 2000000 --cores 4 --seeds 1 --crowd 40 --stress 20 --tpc-scale 0.1
"""

import argparse
import os
import sys
import traceback
from pathlib import Path

from harness import ROOT

from . import analysts, elastic, fleets, jobs, losses, operators, overruns, parquet, queries, results, rough, sharing, sickness, stores
from .bench import Bench
from .cache import cache
from .frames import frames
from .merge import merge
from .others import others
from .warehouse import warehouse

BENCHMARKS = [
    jobs.local,
    parquet.parquet,
    others,
    jobs.skew,
    jobs.memory,
    overruns.overruns,
    jobs.scaling,
    stores.stores,
    stores.listing,
    losses.faults,
    losses.predictions,
    sickness.sick_workers,
    sickness.false_alarms,
    losses.stress,
    losses.crowd,
    operators.operators,
    queries.tpch,
    queries.tpcds,
    cache,
    analysts.web_logs,
    analysts.everyday,
    queries.traps,
    queries.latency,
    results.results,
    frames,
    parquet.selective,
    sharing.sharing,
    elastic.estimates,
    warehouse,
    merge,
]
ON_REQUEST = [losses.soak, rough.rough, fleets.fleets, elastic.from_zero]


def main():
    known = {benchmark.__name__: benchmark for benchmark in BENCHMARKS + ON_REQUEST}
    listing = "\n".join(f"  {name:12} {benchmark.__doc__.splitlines()[0]}" for name, benchmark in known.items())
    parser = argparse.ArgumentParser(
        "benchmarks/run",
        description=__doc__,
        epilog=f"benchmarks:\n{listing}",
        formatter_class=argparse.RawTextHelpFormatter,
    )
    option = parser.add_argument
    option("names", nargs="*", metavar="BENCHMARK", help="default: all but soak, rough, fleets and from_zero")
    option("--scans", type=int, default=100_000_000, help="the size of the input (%(default)s)")
    option("--cores", type=int, default=min(16, len(os.sched_getaffinity(0))), help="and workers (%(default)s)")
    option("--repeats", type=int, default=3, help="runs of each thing compared (%(default)s)")
    option("--seeds", type=int, default=5, help="runs of each fault (%(default)s)")
    option("--crowd", type=int, nargs="+", default=[600, 1000], metavar="N", help="workers of crowd (600 1000)")
    option("--rough", type=int, default=300, metavar="N", help="workers of rough (%(default)s)")
    option("--stress", type=int, default=100, metavar="N", help="workers of stress and soak (%(default)s)")
    option("--soak-minutes", type=float, default=60, help="(%(default)s)")
    option("--tpc-scale", type=float, default=10, help="(%(default)s)")
    option("--peers", nargs="+", default=[], choices=["DataFusion", "Ballista", "Spark"], help="more engines")
    option("--only", metavar="REGEX", help="of the jobs, faults and queries in a benchmark, those whose name matches")
    option("--data", type=Path, default=ROOT / "target" / "benchmarks", help="keeps the inputs (target/benchmarks)")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - known.keys():
        parser.error(f"no benchmark named {', '.join(unknown)}")

    bench = Bench(arguments)
    bench.describe_machine()
    failed = False
    for benchmark in [known[name] for name in arguments.names] or BENCHMARKS:
        print(f"## {benchmark.__name__}\n\n{benchmark.__doc__.splitlines()[0]}\n", flush=True)
        try:
            bench.pin()
            benchmark(bench)
        except (AssertionError, TimeoutError):
            print(f"**Failed.**\n\n```\n{traceback.format_exc()}```\n", flush=True)
            failed = True
    return failed


sys.exit(main())
