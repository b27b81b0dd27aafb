"""The jobs of jobs/, without faults."""

import statistics
from collections import defaultdict
from functools import partial

from harness import JOBS, Cluster, assert_same_rows, job_files, read_delta

from .bench import NO_BROADCAST, peak_mib, print_peaks, print_table, stopwatch

MEMORY_MIB = 512


def times(runs):
    return {
        "Wall s, each run": runs.every("wall"),
        "Median": runs.median("wall"),
        "CPU s, each run": runs.every("cpu", 1),
        "Median CPU": runs.median("cpu"),
    }


def in_duckdb(bench, data, job):
    with bench.scratch() as scratch, data.connect(bench.cores) as db, stopwatch() as figures:
        db.execute(f"COPY ({data.query(job)}) TO '{scratch}/out.parquet'")
    return figures


def local(bench):
    """Each job against DuckDB. Reweave's time includes starting its processes, and DuckDB's does not."""
    data = bench.dataset()
    rows = []
    for job in bench.chosen(JOBS):
        duckdb = partial(in_duckdb, bench, data, job)
        runs = bench.take_turns({"Reweave": lambda: bench.run_job(data, job)[0], "DuckDB": duckdb})
        for engine, own in runs.items():
            ratios = {
                f"DuckDB's {what} / this": runs["DuckDB"].median(what) / own.median(what) for what in ("wall", "cpu")
            }
            rows.append({"Job": job, "Engine": engine, **times(own), **ratios})
    print_table(rows)


def imbalance(events):
    """The most that a stage which reads a shuffle has in its largest task, as a multiple of its median task's rows."""
    rows = defaultdict(list)
    for event in events.of("task_finished"):
        rows[event["stage"]].append(event["rows_in"])
    readers = [number for number, stage in events.stages().items() if any(task["reads"] for task in stage["tasks"])]
    return max(max(rows[number]) / max(statistics.median(rows[number]), 1) for number in readers)


def skew(bench):
    """The nightly job against its uniform twin, with the hot hub as hub 1 and moved to hub 217."""

    def run(variant):
        figures, result = bench.run_job(bench.dataset(variant), "nightly")
        return figures | {"imbalance": imbalance(result.events)}

    runs = bench.take_turns({variant: partial(run, variant) for variant in ("uniform", "skewed", "moved")})
    print_table(
        [
            {
                "Data": variant,
                **times(own),
                "Wall / uniform": own.median("wall") / runs["uniform"].median("wall"),
                "Largest task / median, worst stage": own.worst("imbalance"),
            }
            for variant, own in runs.items()
        ]
    )


def memory(bench):
    """Two workers with `--memory 512MiB`, and the peak resident memory of the larger."""

    def run(variant, job):
        data = bench.dataset(variant)
        expected = bench.answer(data, job)
        with bench.scratch() as scratch, Cluster(scratch, workers=2, memory=f"{MEMORY_MIB}MiB") as cluster:
            with stopwatch() as figures:
                parameters = {"input": data.folder, "output": scratch / "out"}
                running = cluster.submit(job_files(job), parameters=parameters, options=NO_BROADCAST)
                running.wait(patience_s=None)
            assert_same_rows(expected, read_delta(scratch / "out"))
            return {"wall": figures["wall"], "peak": max(peak_mib(node.process) for node in cluster.workers.values())}

    cases = bench.chosen(["uniform nightly", "skewed nightly", "skewed late-scans"])
    runs = bench.take_turns({case: partial(run, *case.split()) for case in cases})
    print_peaks("Data and job", runs, MEMORY_MIB)


def scaling(bench):
    """The nightly job's CPU for each scan, as the input and the cluster grow."""
    by_size = [(int(bench.scans * factor), bench.cores) for factor in (0.5, 1, 2, 4)]
    by_workers = [(bench.scans, workers) for workers in sorted({min(2**n, bench.cores) for n in range(1, 7)})]

    def run(scans, workers):
        return bench.run_job(bench.dataset(scans=scans), "nightly", workers)[0]

    series = {"size": by_size, "workers": by_workers}
    for name in bench.chosen(series):
        runs = bench.take_turns({case: partial(run, *case) for case in series[name]})
        costs = [own.median("cpu") / scans * 1e6 for (scans, _), own in runs.items()]
        print_table(
            [
                {"Scans": f"{scans:,}", "Workers": workers, **times(own), "µs a scan": cost, "/ first": cost / costs[0]}
                for ((scans, workers), own), cost in zip(runs.items(), costs)
            ]
        )
