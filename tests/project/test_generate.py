"""`reweave generate` makes data with every share that the nightly job's real input has."""

import json
import re

import pyarrow as pa
import pytest
from harness import Dataset, reweave

SCANS = 2_000_000


def loaded(folder, *arguments):
    db = Dataset.generate(folder, SCANS, *arguments).connect()
    db.execute("""
        CREATE TABLE joined AS
        SELECT s.*, route_id, p.parcel_id IS NOT NULL AS known,
               epoch_ms(scanned_at) - epoch_ms(shipped_at) - leg::BIGINT * leg_seconds * 1000 AS delay_ms
        FROM scans s LEFT JOIN (SELECT DISTINCT * FROM parcels) p ON s.parcel_id = p.parcel_id""")
    return db


def one(db, query):
    (row,) = db.sql(query).fetchall()
    return row if len(row) > 1 else row[0]


def share(db, condition):
    return one(db, f"SELECT count(*) FILTER ({condition}) / count(*) FROM joined")


def lines(file):
    return pa.input_stream(file, compression="zstd").read().decode().splitlines()


def contents(folder):
    return {file.relative_to(folder): file.read_bytes() for file in folder.glob("*/*")}


def test_scans_have_their_shares(tmp_path):
    db = loaded(tmp_path)
    assert one(db, "SELECT count(*) FROM joined") == SCANS
    for condition, expected in {
        "hub_id = 1": 0.3,
        "hub_id = 2": 0.7 / sum(1 / rank for rank in range(1, 400)),
        "parcel_id = 0": 0.02,
        "delay_ms = 0": 0.05,
        "delay_ms < 0": 0.1,
        "parcel_id IS NOT NULL AND NOT known": 0.005,
        "event = 'TEST'": 0.01,
        "parcel_id IS NULL": 0.001,
        "hub_id IS NULL": 0.001,
        "event IS NULL": 0.001,
    }.items():
        assert share(db, condition) == pytest.approx(expected, rel=0.08), condition
    assert 1 - one(db, "SELECT count(DISTINCT scan_id) FROM joined") / SCANS == pytest.approx(0.001, rel=0.08)
    assert one(db, "SELECT count(DISTINCT scan_id) = count(DISTINCT joined) FROM joined")
    assert one(db, "SELECT count(DISTINCT event), count(DISTINCT leg), max(hub_id) FROM joined") == (6, 6, 400)

    earliest, latest = one(db, "SELECT min(delay_ms), max(delay_ms) FROM joined")
    assert -3_600_000 <= earliest < -3_590_000 and latest < 30 * 86_400_000
    late = "SELECT median(delay_ms) / 60000, stddev(ln(delay_ms)) FROM joined WHERE delay_ms > 0 AND hub_id <= 20"
    minutes, sigmas = zip(*db.sql(f"{late} GROUP BY hub_id").fetchall())
    assert 4.7 < min(minutes) < 10 < 15 < max(minutes) < 21
    assert sigmas == pytest.approx([1.5] * 20, rel=0.03)

    # A scan is of a random parcel at a random leg, at that leg's hub.
    hubs_at_a_stop = "SELECT count(DISTINCT hub_id) AS hubs FROM joined WHERE route_id > 0 GROUP BY route_id, leg"
    assert one(db, f"SELECT max(hubs) FROM ({hubs_at_a_stop})") == 1
    per_parcel = "SELECT count(*) AS scans FROM joined WHERE route_id > 0 GROUP BY parcel_id"
    parcels, fewest, most = one(db, f"SELECT count(*), min(scans), max(scans) FROM ({per_parcel})")
    assert parcels == SCANS // 100 and 50 < fewest < most < 150


def test_parcels(tmp_path):
    db = Dataset.generate(tmp_path, SCANS).connect()
    types = ["BIGINT", "INTEGER", "TIMESTAMP", "INTEGER", "BIGINT", "INTEGER", "VARCHAR"]
    assert [str(kind) for kind in db.sql("FROM parcels").types] == types
    assert one(db, "SELECT route_id, shipped_at FROM parcels WHERE parcel_id = 0") == (0, None)

    db.execute("CREATE TABLE real AS FROM parcels WHERE parcel_id > 0")
    assert one(db, "SELECT count(*), count(DISTINCT parcel_id), count(DISTINCT real) FROM real") == (
        20002,
        20000,
        20000,
    )
    assert one(db, "SELECT epoch(max(shipped_at) - min(shipped_at)) / 86400 FROM real") == pytest.approx(3, abs=0.01)
    assert one(db, "SELECT max(epoch_us(shipped_at) % 1000) FROM real") == 0
    assert one(db, "SELECT min(leg_seconds), max(leg_seconds) FROM real") == pytest.approx((3600, 43200), rel=0.01)
    assert abs(one(db, "SELECT corr(rowid, parcel_id) FROM real")) < 0.05


def test_files_hold_one_hub_each_and_the_hot_hub_comes_last(tmp_path):
    Dataset.generate(tmp_path, 200_000, "--hot-hub", 77)
    files = [lines(file) for file in sorted((tmp_path / "scans").iterdir())]
    assert [] in files

    hubs = [{json.loads(line)["hub_id"] for line in file} - {None} for file in files if file]
    assert all(len(hub) == 1 for hub in hubs)
    hot = hubs.count({77})
    assert hot > 1 and hubs[-hot:] == [{77}] * hot
    assert sum(map(len, files[-hot:])) == pytest.approx(60_000, rel=0.15)

    everything = [line for file in files for line in file]
    assert sum(map(len, everything)) / len(everything) == pytest.approx(200, rel=0.05)
    unusual = [line for line in everything if not line.startswith('{"scan_id":')]
    assert len(unusual) == pytest.approx(2000, rel=0.1)
    assert all(": " in line and "\\u" in line and re.search(r":\s*\{", line) for line in unusual)


def test_the_uniform_twin_has_no_skew(tmp_path):
    db = loaded(tmp_path, "--uniform")
    hubs = [count for (count,) in db.sql("SELECT count(*) FROM joined WHERE hub_id > 0 GROUP BY hub_id").fetchall()]
    assert hubs == pytest.approx([SCANS / 400] * 400, rel=0.01)
    assert share(db, "parcel_id = 0 OR delay_ms = 0") == 0
    assert share(db, "delay_ms < 0") == pytest.approx(0.1, rel=0.02)


def test_shards_make_the_same_files_as_one_machine(tmp_path):
    whole = contents(Dataset.generate(tmp_path / "whole", 50_000).folder)
    shards = [contents(Dataset.generate(tmp_path / str(i), 50_000, "--shard", f"{i}/3").folder) for i in range(3)]
    assert sum(map(len, shards)) == len(whole)
    assert shards[0] | shards[1] | shards[2] == whole
    assert contents(Dataset.generate(tmp_path / "other", 50_000, "--seed", 1).folder) != whole


def test_malformed_lines_are_added_to_the_same_good_ones(tmp_path):
    clean, dirty = (
        [line for file in sorted(Dataset.generate(folder, 50_000, *how).folder.glob("scans/*")) for line in lines(file)]
        for folder, how in [(tmp_path / "clean", []), (tmp_path / "dirty", ["--malformed", 0.02])]
    )
    good = set(clean)
    assert [line for line in dirty if line in good] == clean

    def flaw(line):
        try:
            return "wrong type" if isinstance(json.loads(line)["parcel_id"], str) else "none"
        except json.JSONDecodeError:
            return "cut short" if line.startswith("{") else "not JSON"

    flaws = [flaw(line) for line in dirty if line not in good]
    assert len(flaws) == pytest.approx(1000, rel=0.15)
    assert set(flaws) == {"wrong type", "cut short", "not JSON"}


@pytest.mark.parametrize("arguments", [["--shard", "3/3"], ["--hot-hub", 401], ["--malformed", 2]], ids=str)
def test_bad_arguments_are_bad_usage(tmp_path, arguments):
    assert reweave("generate", tmp_path, "--scans", 1000, *arguments, check=False).returncode == 2
    assert not list(tmp_path.iterdir())


def test_totals_are_those_of_the_view_of_delays(tmp_path):
    db = Dataset.generate(tmp_path / "data", SCANS, "--totals", tmp_path / "totals.csv").connect()
    totals = f"read_csv('{tmp_path}/totals.csv')"
    assert one(db, f"SELECT sum(lines) FROM {totals}") == SCANS
    expected = db.sql("SELECT hub_id, count(*), count(delay_ms), sum(delay_ms) FROM delays GROUP BY ALL").fetchall()
    counted = db.sql(f"SELECT hub_id, rows, delays, total_delay_ms FROM {totals} WHERE rows > 0").fetchall()
    assert set(counted) == set(expected)
