"""Prints the row count and SHA-256 of the nightly report: DuckDB's, or that in a Delta table that Reweave wrote.

The input need not fit this machine. It is generated a shard at a time, and only the columns that the job reads are
kept. Hubs are then reduced a few at a time, which is sound because every window and group of the job is within a hub.
"""

import argparse
import hashlib
import json
import re
import shutil
import subprocess
from pathlib import Path

import duckdb

JOBS = Path(__file__).resolve().parents[2] / "jobs"
SCANS_PER_SHARD = 50_000_000

# For a hub too large for DuckDB's window: a rank is one more than the number of rows with a greater delay.
RANKED_BY_COUNTING = """
    CREATE VIEW ranked AS
    WITH counts AS (SELECT delay_ms, count(*) AS n FROM delays GROUP BY delay_ms),
         ranks AS (SELECT delay_ms, (sum(n) OVER (ORDER BY delay_ms DESC NULLS LAST) - n + 1)::BIGINT AS delay_rank
                   FROM counts)
    SELECT d.*, delay_rank, (SELECT count(delay_ms) FROM delays) AS hub_scans
    FROM delays d JOIN ranks r ON d.delay_ms IS NOT DISTINCT FROM r.delay_ms
"""


def fingerprint(rows):
    lines = sorted(",".join(map(str, row)) for row in rows)
    return {"rows": len(lines), "sha256": hashlib.sha256("\n".join(lines).encode()).hexdigest()}


def written_rows(table):
    """The rows of a Delta table's first version, in a folder."""
    actions = map(json.loads, (table / "_delta_log" / f"{0:020}.json").read_text().splitlines())
    files = [str(table / action["add"]["path"]) for action in actions if "add" in action]
    return duckdb.read_parquet(files).fetchall()


def keep_needed_columns(db, tables, options):
    columns = dict(re.findall(r"(\w+) +(\w+)", re.search(r"TABLE scans \((.*?)\)", tables, re.S)[1]))
    shards = -(-options.scans // SCANS_PER_SHARD)
    made = options.dir / "generated"
    for shard in range(shards):
        generate = [options.reweave, "generate", made, "--scans", str(options.scans), "--shard", f"{shard}/{shards}"]
        subprocess.run(generate, check=True, stdout=subprocess.DEVNULL)
        db.execute(f"""
            COPY (SELECT scan_id, parcel_id, hub_id, leg, event, scanned_at
                  FROM read_json('{made}/scans/*.zst', format = 'newline_delimited', columns = {columns}))
            TO '{options.dir}/scans-{shard}.parquet' (COMPRESSION zstd, COMPRESSION_LEVEL 1, PARQUET_VERSION v2)""")
        shutil.rmtree(made / "scans")


def batches(sizes, most_rows):
    """Runs of neighbouring hubs as (condition, rows). Only a hub on its own has more than `most_rows`."""
    yield "hub_id IS NULL", sizes.pop(None, 0)
    hubs = sorted(sizes)
    while hubs:
        first = last = hubs.pop(0)
        rows = sizes[first]
        while hubs and rows + sizes[hubs[0]] <= most_rows:
            last = hubs.pop(0)
            rows += sizes[last]
        yield f"hub_id BETWEEN {first} AND {last}", rows


def reference_rows(options):
    tables = re.sub(r"--.*", "", (JOBS / "tables.sql").read_text())
    delays, ranked = re.findall(r"CREATE VIEW[^;]*", tables)
    query = re.search(r"COPY \((.*)\) TO", (JOBS / "nightly.sql").read_text(), re.S)[1]
    options.dir.mkdir(parents=True)
    db = duckdb.connect(config={"temp_directory": str(options.dir / "spill")})
    db.execute("SET enable_progress_bar = false")
    keep_needed_columns(db, tables, options)

    db.execute(f"CREATE TABLE parcels AS FROM '{options.dir}/generated/parcels/*.parquet'")
    scans = f"'{options.dir}/scans-*.parquet'"
    sizes = dict(db.sql(f"SELECT hub_id, count(*) FROM {scans} GROUP BY hub_id").fetchall())
    for condition, rows in batches(sizes, options.most_rows):
        db.execute(f"CREATE OR REPLACE VIEW scans AS FROM {scans} WHERE {condition}")
        for view in delays, ranked if rows <= options.most_rows else RANKED_BY_COUNTING:
            db.execute(view.replace("CREATE", "CREATE OR REPLACE"))
        yield from db.sql(query).fetchall()
    shutil.rmtree(options.dir)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("written").add_argument("table", type=Path)
    reference = commands.add_parser("reference")
    reference.add_argument("--scans", type=int, required=True)
    reference.add_argument("--dir", type=Path, required=True, help="a new folder, with room for 11 bytes a scan")
    reference.add_argument("--reweave", default="reweave")
    reference.add_argument("--most-rows", type=int, default=80_000_000, help="for one run of DuckDB's window")
    options = parser.parse_args()
    rows = written_rows(options.table) if options.command == "written" else reference_rows(options)
    print(json.dumps(fingerprint(rows)))


if __name__ == "__main__":
    main()
