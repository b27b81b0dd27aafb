"""The right answers, from DuckDB, and the comparison of tables as multisets."""

import multiprocessing
import re
import warnings
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import deltalake
import duckdb

from .processes import ROOT, reweave

# The package's older reader is the one that shares no code with Reweave.
warnings.filterwarnings("ignore", "The pyarrow engine", DeprecationWarning)

JOBS = ["nightly", "late-scans", "plain"]


def job_files(job):
    return [ROOT / "jobs" / "tables.sql", ROOT / "jobs" / f"{job}.sql"]


def connect(threads=4):
    """A DuckDB that leaves cores to the other tests and downloads nothing."""
    return duckdb.connect(config={"threads": threads, "autoinstall_known_extensions": False})


class Dataset:
    """A folder that `reweave generate` has filled."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self._answers = {}

    @classmethod
    def generate(cls, folder, scans, *arguments):
        reweave("generate", folder, "--scans", scans, *arguments, timeout=None)
        return cls(folder)

    def connect(self, threads=4):
        """A DuckDB with the tables and views of jobs/tables.sql."""
        script = re.sub(r"--.*", "", (ROOT / "jobs" / "tables.sql").read_text())
        columns = dict(re.findall(r"(\w+) +(\w+)", re.search(r"TABLE scans \((.*?)\)", script, re.S)[1]))
        db = connect(threads)
        scans = f"read_json('{self.folder}/scans/*.zst', format = 'newline_delimited', columns = {columns})"
        db.execute(f"CREATE VIEW scans AS FROM {scans}")
        db.execute(f"CREATE VIEW parcels AS FROM '{self.folder}/parcels/*.parquet'")
        for view in re.findall(r"CREATE VIEW[^;]*", script):
            db.execute(view)
        return db

    @staticmethod
    def query(job):
        """The query inside a job's COPY."""
        return re.search(r"COPY \((.*)\) TO", job_files(job)[1].read_text(), re.S)[1]

    def answer(self, job, threads=4):
        if job not in self._answers:
            self._answers[job] = self.connect(threads).sql(self.query(job)).to_arrow_table()
        return self._answers[job]


def read_delta(location, version=None, storage_options=None):
    """A Delta table as the `deltalake` package reads it."""
    return deltalake.DeltaTable(str(location), version=version, storage_options=storage_options).to_pyarrow_table()


def read_delta_from_s3(location, s3):
    """In a new process. The package's threads stay in the network namespace of whichever test first used them."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        return process.submit(read_delta, location, storage_options=s3.env).result()


def assert_same_rows(expected, actual):
    """Each row must be in both equally often. Columns match by position. Either may be a DuckDB relation."""
    expected, actual = (
        rows.to_arrow_table() if isinstance(rows, duckdb.DuckDBPyRelation) else rows for rows in (expected, actual)
    )
    assert expected.num_columns == actual.num_columns, f"columns {actual.column_names}, not {expected.column_names}"
    db = connect()
    db.execute("SET TimeZone = 'UTC'")
    for name, rows in (("expected", expected), ("actual", actual)):
        db.register(name, rows.rename_columns([f"c{index}" for index in range(rows.num_columns)]))

    missing = db.sql("FROM expected EXCEPT ALL FROM actual").to_arrow_table()
    extra = db.sql("FROM actual EXCEPT ALL FROM expected").to_arrow_table()
    if len(missing) or len(extra):
        raise AssertionError(
            f"of {len(expected)} rows of {expected.column_names}, {len(missing)} are missing, {len(extra)} extra\n"
            f"missing:\n{db.from_arrow(missing).order('ALL').limit(5)}extra:\n{db.from_arrow(extra).order('ALL').limit(5)}"
        )
