"""A Parquet copy of the scans, against DuckDB."""

import re
from functools import partial

from harness import assert_same_rows, connect, job_files, read_delta

from .bench import NO_BROADCAST, print_table, stopwatch
from .engines import ENGINES
from .jobs import times

# Ties are broken by scan_id, so that the answers can be compared.
SELECTIVE = {
    "one operator": "SELECT * FROM scans WHERE operator_id = 636157",
    "latest ten": "SELECT * FROM scans ORDER BY scanned_at DESC, scan_id LIMIT 10",
    "filtered top ten": "SELECT * FROM scans WHERE scanner LIKE '%-0564' ORDER BY lat, scan_id LIMIT 10",
    "any ten": "SELECT * FROM scans LIMIT 10",
}


def parquet_copy(bench):
    data = bench.dataset()

    def make(folder):
        data.connect(bench.cores).execute(f"COPY scans TO '{folder}/scans' (FORMAT parquet, PER_THREAD_OUTPUT)")
        (folder / "parcels").symlink_to(data.folder / "parcels")

    return bench.kept(f"parquet-{bench.scans}", make)


def parquet(bench):
    """The nightly job against DuckDB, both from a Parquet copy of the scans."""
    data, folder = bench.dataset(), parquet_copy(bench)
    tables, job = (file.read_text() for file in job_files("nightly"))
    script = re.sub(r"STORED AS JSON (LOCATION '.*?').*;", r"STORED AS PARQUET \1;", tables) + job
    db = data.connect(bench.cores)
    db.execute(f"CREATE OR REPLACE VIEW scans AS FROM '{folder}/scans/*.parquet'")
    expected = db.sql(data.query("nightly")).to_arrow_table()

    def reweave():
        with bench.scratch() as scratch:
            parameters = {"input": folder, "output": scratch / "out"}
            figures, _ = bench.run_local(scratch, script, parameters=parameters, options=NO_BROADCAST)
            assert_same_rows(expected, read_delta(scratch / "out"))
        return figures

    def duckdb():
        with bench.scratch() as scratch, stopwatch() as figures:
            db.execute(f"COPY ({data.query('nightly')}) TO '{scratch}/out.parquet'")
        return figures

    runs = bench.take_turns({"Reweave": reweave, "DuckDB": duckdb})
    ratio = {name: runs["DuckDB"].median("wall") / own.median("wall") for name, own in runs.items()}
    print_table([{"Engine": name, **times(own), "DuckDB's wall / this": ratio[name]} for name, own in runs.items()])


def selective(bench):
    """A few whole rows of the Parquet copy, on a running cluster. At most twice DuckDB's time, plus 50 ms."""
    scans = parquet_copy(bench) / "scans"
    db = connect(bench.cores)
    db.execute(f"CREATE VIEW scans AS FROM '{scans}/*.parquet'")

    def duckdb(query):
        with stopwatch() as figures:
            return figures, db.sql(query).to_arrow_table()

    def checked(engine, query):
        figures, rows = engine(query)
        if query == SELECTIVE["any ten"]:
            assert rows.num_rows == 10
        else:
            assert_same_rows(db.sql(query), rows)
        return figures

    rows = []
    with bench.scratch() as scratch, ENGINES["Reweave"](scratch / "cluster", {"scans": scans}, bench.cores) as reweave:
        for name in bench.chosen(SELECTIVE):
            engines = {"Reweave": reweave, "DuckDB": duckdb}
            runs = bench.take_turns({who: partial(checked, engine, SELECTIVE[name]) for who, engine in engines.items()})
            ours, theirs = (own.median("wall") for own in runs.values())
            walls = {f"{engine} s": own.every("wall", 3) for engine, own in runs.items()}
            cpus = {f"{engine} CPU s": own.median("cpu") for engine, own in runs.items()}
            rows.append({"Query": name, **walls, **cpus, "(Ours - 50 ms) / DuckDB's": (ours - 0.05) / theirs})
    print_table(rows)
