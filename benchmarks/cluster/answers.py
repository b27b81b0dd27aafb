"""Checks answers that are too large for one DuckDB. As a command, it prints DuckDB's nightly report for some hubs.

Whole hubs can be checked apart, because every window and group of the job is within a hub. The command needs no
cluster: it generates those hubs' files and the parcels a few at a time, and keeps only what the hubs need.
"""

import argparse
import csv
import hashlib
import json
import os
import re
import shutil
import subprocess
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
from spare import ONE_FILE_SHARDS

JOBS = Path(__file__).resolve().parents[2] / "jobs"
FILES_AT_ONCE = 16
SUMS = ("lines", "rows", "delays", "total_delay_ms")


def written(table):
    """A Delta table in a folder that has had only one write."""
    logs = sorted((table / "_delta_log").glob("*.json"))
    actions = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
    return duckdb.read_parquet([str(table / action["add"]["path"]) for action in actions if "add" in action])


def fingerprint(answer):
    """The row count and a hash that does not depend on the rows' order."""
    (rows,) = answer.count("*").fetchone()
    if rows > 1_000_000:
        (total,) = answer.aggregate(f"sum(hash({', '.join(answer.columns)}))").fetchone()
        return f"{rows} rows, sum of hashes {total % 2**64:016x}"
    lines = sorted(",".join(map(str, row)) for row in answer.fetchall())
    digest = hashlib.sha256("\n".join(lines).encode()).hexdigest()
    return f"{rows} rows, SHA-256 {digest[:16]}"


def read_totals(files):
    """Adds up what `reweave generate --totals` counted for each hub. The files have lost their headers."""
    totals = defaultdict(Counter)
    for file in files:
        for hub, _first_file, _end_file, *sums in csv.reader(file.read_text().splitlines()):
            totals[int(hub) if hub else None].update(dict(zip(SUMS, map(int, sums), strict=True)))
    return totals


def wrong_totals(answer, totals):
    """The hubs whose rows or delays do not add up to the generator's."""
    found = answer.aggregate("hub_id, sum(scans), coalesce(sum(total_delay_ms), 0)").fetchall()
    expected = {(hub, sums["rows"], sums["total_delay_ms"]) for hub, sums in totals.items() if sums["rows"]}
    return {hub for hub, *_ in expected ^ set(found)}


def wrong_ranks(answer, totals):
    """The hubs whose ranks do not fit the generator's count of their delays.

    Scans without a delay come last, so their rank is one more than that count. The tail is a twentieth of the count,
    and only the ties at its end can add to it.
    """
    last_rank = "max(worst_rank) FILTER (total_delay_ms IS NULL)"
    ranks = answer.aggregate(f"hub_id, min(worst_rank), {last_rank}, sum(tail_scans)").fetchall()

    def fits(first, last, tail, sums):
        most_ties = 10 + sums["delays"] // 1_000_000
        after_delays = sums["delays"] + 1 if sums["rows"] > sums["delays"] else None
        return first == 1 and last == after_delays and 0 <= tail - sums["delays"] // 20 <= most_ties

    return {hub for hub, *found in ranks if not fits(*found, totals[hub])}


def wrong_late_scans(answer, totals):
    """The hubs whose count of delays is not the generator's, or whose rows are not the first hundredth of them."""
    hubs = answer.aggregate("hub_id, min(hub_scans), max(hub_scans), min(delay_rank), count(*)").fetchall()

    def fits(least, most, first, rows, delays):
        return least == most == delays and first == 1 and 0 <= rows - delays // 100 <= 10 + delays // 1_000_000

    right = {hub for hub, *found in hubs if fits(*found, totals[hub]["delays"])}
    return ({hub for hub, *_ in hubs} | {hub for hub, sums in totals.items() if sums["delays"] >= 100}) - right


def wrong_hubs(answer, reference):
    """The hubs of the reference whose rows are not exactly DuckDB's."""
    expected = Counter(map(tuple, reference["rows"]))
    found = Counter(answer.filter(f"hub_id IN {tuple(reference['hubs'])}").fetchall())
    return {row[0] for row in (expected - found) + (found - expected)}


def check(job, answer, totals, scans, reference):
    """Yields each check that applies to this job, with what failed it."""
    lines = sum(sums["lines"] for sums in totals.values())
    yield "input complete", {lines} - {scans}
    if job == "late-scans":
        yield "counts and ranks", wrong_late_scans(answer, totals)
    else:
        yield "totals", wrong_totals(answer, totals)
    if job == "nightly":
        yield "ranks", wrong_ranks(answer, totals)
        if reference:
            yield f"hubs {reference['hubs']} against DuckDB", wrong_hubs(answer, reference)


class Generator:
    def __init__(self, options):
        self.folder = options.dir / "generated"
        self.command = [options.reweave, "generate", self.folder, "--scans", str(options.scans)]
        self.command += ["--seed", str(options.seed)]

    def make(self, number, *arguments):
        shard = ["--shard", f"{number}/{ONE_FILE_SHARDS}"]
        subprocess.run([*self.command, *shard, *arguments], check=True, capture_output=True)

    def files_of(self, hubs):
        totals = self.folder.parent / "totals.csv"
        self.make(ONE_FILE_SHARDS - 1, "--totals", totals)
        rows = [row for row in csv.DictReader(totals.read_text().splitlines()) if row["hub_id"] in map(str, hubs)]
        return [number for row in rows for number in range(int(row["first_file"]), int(row["end_file"]))]

    def batches(self, numbers):
        """Fills the folder with a few of these files at a time."""
        for first in range(0, len(numbers), FILES_AT_ONCE):
            shutil.rmtree(self.folder)
            with ThreadPoolExecutor(os.cpu_count()) as pool:
                list(pool.map(self.make, numbers[first : first + FILES_AT_ONCE]))
            yield self.folder


def reference_rows(options):
    tables = re.sub(r"--.*", "", (JOBS / "tables.sql").read_text())
    columns = dict(re.findall(r"(\w+) +(\w+)", re.search(r"TABLE scans \((.*?)\)", tables, re.S)[1]))
    query = re.search(r"COPY \((.*)\) TO", (JOBS / "nightly.sql").read_text(), re.S)[1]
    options.dir.mkdir(parents=True)
    db = duckdb.connect(config={"temp_directory": str(options.dir / "spill")})
    db.execute("SET enable_progress_bar = false")
    generator = Generator(options)

    def keep(table, rows):
        db.execute(f"CREATE TABLE IF NOT EXISTS {table} AS {rows} LIMIT 0; INSERT INTO {table} {rows}")

    for folder in generator.batches(generator.files_of(options.hubs)):
        files = f"read_json('{folder}/scans/*.zst', format = 'newline_delimited', columns = {columns})"
        needed = "scan_id, parcel_id, hub_id, leg, event, scanned_at"
        keep("scans", f"SELECT {needed} FROM {files} WHERE hub_id IN {tuple(options.hubs)}")
    db.execute("CREATE TABLE scanned AS SELECT DISTINCT parcel_id FROM scans")
    for folder in generator.batches(range(ONE_FILE_SHARDS)):
        # A shard past the last file gets one without rows, named `part-empty-N`.
        if not any(folder.glob("parcels/part-[0-9]*")):
            break
        keep("parcels", f"FROM '{folder}/parcels/*.parquet' SEMI JOIN scanned USING (parcel_id)")
    for view in re.findall(r"CREATE VIEW[^;]*", tables):
        db.execute(view)
    rows = db.sql(query).fetchall()
    shutil.rmtree(options.dir)
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scans", type=lambda text: int(float(text)), required=True, help="such as 16e9")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--hubs", type=int, nargs="+", required=True, help="hub N has about 0.1 / N of the scans")
    parser.add_argument("--dir", type=Path, required=True, help="a new folder, with room for 2 GB")
    parser.add_argument("--reweave", default="reweave")
    options = parser.parse_args()
    print(json.dumps({"hubs": options.hubs, "rows": reference_rows(options)}))


if __name__ == "__main__":
    main()
