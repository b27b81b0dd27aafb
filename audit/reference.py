"""The jobs of jobs/ in pieces, and DuckDB's answers to them."""

import re
from pathlib import Path

import duckdb

ROOT = Path(__file__).resolve().parents[1]
JOBS = ROOT / "jobs"
SCAN_COLUMNS = {
    "scan_id": "BIGINT",
    "parcel_id": "BIGINT",
    "hub_id": "INT",
    "leg": "INT",
    "event": "STRING",
    "scanned_at": "TIMESTAMP",
    "scanner": "STRING",
    "operator_id": "INT",
    "lat": "DOUBLE",
    "lon": "DOUBLE",
}


def query(job):
    return re.search(r"COPY \((.*)\) TO", (JOBS / f"{job}.sql").read_text(), re.DOTALL)[1]


def answer(data, job):
    """DuckDB's 128-bit sums are given as BIGINT, which Parquet would otherwise round to DOUBLE."""
    db = duckdb.connect()
    db.execute(
        f"CREATE VIEW scans AS FROM read_json('{data}/scans/*.zst', format='newline_delimited', columns={SCAN_COLUMNS})"
    )
    db.execute(f"CREATE VIEW parcels AS FROM '{data}/parcels/*.parquet'")
    for statement in re.sub(r"--.*", "", (JOBS / "tables.sql").read_text()).split(";"):
        if statement.strip().startswith("CREATE VIEW"):
            db.execute(statement)
    rows = db.sql(query(job))
    columns = (
        f"{name}::BIGINT AS {name}" if str(kind) == "HUGEINT" else name for name, kind in zip(rows.columns, rows.types)
    )
    return rows.project(", ".join(columns)).to_arrow_table()
