"""TPC-H and TPC-DS, whose data and queries come from DuckDB's extensions."""

import fcntl
import importlib.resources
import os

from harness import connect

# Some TPC-DS queries find no rows at this scale. With TPC_SCALE=1 nearly all find some.
SCALE = float(os.environ.get("TPC_SCALE", "0.1"))


def connect_with(name, threads=4):
    """A DuckDB with the extension tpch or tpcds, which comes from a Python package."""
    db = connect(threads)
    (extension,) = importlib.resources.files(f"duckdb_extension_{name}").glob(f"**/{name}.duckdb_extension")
    db.execute(f"LOAD '{extension}'")
    return db


class Benchmark:
    """`name` is tpch or tpcds. The first process to need the files makes them, in a folder that all share."""

    def __init__(self, name, shared_folder):
        self.folder = shared_folder / name
        self.db = connect_with(name)
        self.queries = dict(self.db.sql(f"FROM {name}_queries()").fetchall())
        with open(shared_folder / f"{name}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not self.folder.exists():
                self._generate({"tpch": "dbgen", "tpcds": "dsdgen"}[name])
        self.declarations = []
        for file in sorted(self.folder.iterdir()):
            self.db.execute(f"CREATE VIEW {file.stem} AS FROM '{file}'")
            self.declarations.append(f"CREATE EXTERNAL TABLE {file.stem} STORED AS PARQUET LOCATION '{file}';\n")

    def _generate(self, generator):
        partial = self.folder.with_suffix(".partial")
        partial.mkdir(exist_ok=True)
        self.db.execute(f"CALL {generator}(sf = {SCALE})")
        for (table,) in self.db.sql("SHOW TABLES").fetchall():
            self.db.execute(f"COPY {table} TO '{partial}/{table}.parquet' (ROW_GROUP_SIZE 8192); DROP TABLE {table}")
        partial.rename(self.folder)

    def script(self, number):
        return "".join(self.declarations) + self.queries[number]

    def answer(self, number):
        return self.db.sql(self.queries[number]).to_arrow_table()
