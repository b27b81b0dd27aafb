"""Writes the scans and parcels that the jobs of jobs/ read.

Written apart from the product's generator, so that the product is checked on data it did not make.
usage: generate.py DIR SCANS [--seed N] [--uniform] [--hot-hub N]
"""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

HUBS, LEGS, NIGHT_MS, DAY_MS = 400, 6, 1_799_020_800_000, 86_400_000
EVENTS = np.array(["ARRIVED", "DEPARTED", "SORTED", "LOADED", "UNLOADED", "TEST"])

FIELDS = {
    "scan_id": "scan_id",
    "parcel_id": "coalesce(parcel_id::varchar, 'null')",
    "hub_id": "coalesce(hub_id::varchar, 'null')",
    "leg": "leg",
    "event": """coalesce('"' || event || '"', 'null')""",
    "scanned_at": """'"' || strftime(epoch_ms(at_ms), '%Y-%m-%dT%H:%M:%S.%gZ') || '"'""",
    "scanner": """'"SC-' || lpad(hub::varchar, 3, '0') || '-' || lpad(scanner::varchar, 4, '0') || '"'""",
    "operator_id": "operator_id",
    "lat": "(lat / 1e5)::decimal(8,5)",
    "lon": "(lon / 1e5)::decimal(8,5)",
}


def line(fields, separator):
    return "'{' || " + f" || '{separator}' || ".join(f"""'"{k}":' || {v}""" for k, v in fields) + " || '}'"


# One line in a hundred has its fields reversed, spaces, an escape, and an unknown field that holds a decoy.
ODD = {
    **FIELDS,
    "event": f"replace({FIELDS['event']}, 'E', '\\u0045')",
    "note": """'{"hub_id":7,"text":"said \\"hub_id\\":9, caf\\u00e9 }"}'""",
}
LINE = f"CASE WHEN odd THEN {line(reversed(ODD.items()), ', ')} ELSE {line(FIELDS.items(), ',')} END"


def mix(ids, salt):
    with np.errstate(over="ignore"):
        x = (ids.astype(np.uint64) + np.uint64(salt)) * np.uint64(0x9E3779B97F4A7C15)
        x = (x ^ (x >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9)
    return (x >> np.uint64(20)).astype(np.int64)


def timetable(parcel_ids, seed):
    return NIGHT_MS - mix(parcel_ids, seed << 34) % (3 * DAY_MS), 3600 + mix(parcel_ids, (seed + 1) << 44) % 39_600


def write_parcels(folder, parcels, routes, seed):
    rng = np.random.default_rng([seed, 1])
    ids = np.arange(parcels + 1)
    ids = rng.permutation(np.concatenate([ids, ids[1:][rng.random(parcels) < 1e-4]]))
    for n, part in enumerate(np.array_split(ids, max(4, len(ids) // 500_000))):
        shipped, leg_seconds = timetable(part, seed)
        pq.write_table(
            pa.table(
                {
                    "parcel_id": part,
                    "route_id": np.where(part == 0, 0, (part - 1) % routes + 1).astype(np.int32),
                    "shipped_at": pa.array(shipped * 1000, pa.timestamp("us"), mask=part == 0),
                    "leg_seconds": leg_seconds.astype(np.int32),
                    "customer_id": mix(part, 3) % 5_000_000,
                    "weight_g": (mix(part, 4) % 30_000).astype(np.int32),
                    "service": np.array(["ground", "express", "overnight"])[mix(part, 5) % 3],
                }
            ),
            folder / f"part-{n:05}.parquet",
            compression="zstd",
        )


def write_scans(path, hub, lanes, first_id, rows, parcels, routes, seed, uniform):
    rng = np.random.default_rng([seed, 2, first_id])
    share = lambda p: rng.random(rows) < p
    lane = rng.choice(lanes, rows)
    parcel = lane // LEGS + 1 + routes * rng.integers(0, parcels // routes, rows)
    shipped, leg_seconds = timetable(parcel, seed)
    delay = np.minimum(rng.lognormal(np.log(600_000 * (0.5 + hub % 7 / 4)), 1.5, rows), 29 * DAY_MS).astype(np.int64)
    delay = np.where(share(0.10), -rng.integers(1, 3_600_000, rows), delay)
    if not uniform:
        delay[share(0.05)] = 0
        parcel[share(0.02)] = 0
    parcel = np.where(share(0.005), parcels + rng.integers(1, parcels, rows), parcel)
    scans = pa.table(
        {
            "scan_id": np.arange(first_id, first_id + rows),
            "parcel_id": pa.array(parcel, mask=share(0.001)),
            "hub": np.full(rows, hub),
            "hub_id": pa.array(np.full(rows, hub), mask=share(0.001)),
            "leg": lane % LEGS,
            "event": pa.array(EVENTS[np.where(share(0.01), 5, rng.integers(0, 5, rows))], mask=share(0.001)),
            "at_ms": shipped + lane % LEGS * leg_seconds * 1000 + delay,
            "scanner": rng.integers(0, 2000, rows),
            "operator_id": rng.integers(100_000, 999_999, rows),
            "lat": 3_000_000 + hub * 4_700 + rng.integers(0, 900, rows),
            "lon": -12_000_000 + hub * 11_000 + rng.integers(0, 900, rows),
            "odd": share(0.01),
        }
    )
    scans = scans.take(np.repeat(np.arange(rows), 1 + share(0.001)))
    db = duckdb.connect(config={"threads": 1})
    db.execute(
        f"COPY (SELECT {LINE} FROM scans) TO '{path}' "
        "(FORMAT csv, HEADER false, QUOTE '', ESCAPE '', DELIMITER '|', COMPRESSION zstd)"
    )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("scans", type=lambda text: int(float(text)))
    parser.add_argument("--seed", type=int, default=90210)
    # This gives a baseline for what skew costs, and has no gain of its own to measure. It is off because the real
    # data is skewed. Turn it on for a comparison like that of journal/where-the-nightly-jobs-time-went.md.
    parser.add_argument("--uniform", action="store_true")
    parser.add_argument("--hot-hub", type=int, default=1)
    args = parser.parse_args()
    for table in ("scans", "parcels"):
        (args.folder / table).mkdir(parents=True)

    routes = min(20_000, max(10, args.scans // 1000))
    parcels = max(1, args.scans // 100 // routes) * routes
    write_parcels(args.folder / "parcels", parcels, routes, args.seed)

    rng = np.random.default_rng([args.seed, 0])
    zipf = 1 / np.arange(1, HUBS)
    weights = np.full(HUBS, 1 / HUBS) if args.uniform else np.append(0.3, 0.7 * zipf / zipf.sum())
    hub_of_lane = rng.choice(np.roll(np.arange(1, HUBS + 1), 1 - args.hot_hub), routes * LEGS, p=weights)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        files, next_id = [], 10**10
        for hub in range(HUBS, 0, -1):
            lanes = np.flatnonzero(hub_of_lane == hub)
            left = round(args.scans * len(lanes) / len(hub_of_lane))
            while left:
                rows = min(left, int(np.clip(rng.lognormal(np.log(500_000), 0.7), 5_000, 2_500_000)))
                path = args.folder / "scans" / f"part-{len(files):06}.json.zst"
                files.append(
                    pool.submit(write_scans, path, hub, lanes, next_id, rows, parcels, routes, args.seed, args.uniform)
                )
                next_id, left = next_id + rows, left - rows
        for file in files:
            file.result()
    with pa.CompressedOutputStream(str(args.folder / "scans" / "part-empty.json.zst"), "zstd") as empty:
        empty.write(b"")


if __name__ == "__main__":
    main()
