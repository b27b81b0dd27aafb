"""The views and functions that 0.1.0 stored have no mark of a dialect, and keep their answers whoever reads them.

To make the archive again, run `python -m upgrade.test_unmarked_views PROGRAM` in `tests`, with that release's program.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
from harness.warehouse import with_warehouse

ARCHIVE = Path(__file__).with_name("0.1.0-views.tar.xz")
ORDERS = """WITH t ("Id", "Amount", "Qty") AS (VALUES (1, 9, 1), (2, 1, 9), (3, 5, 4)),
    l (id, amount) AS (VALUES (1, 200), (2, 100))"""
STORED = [
    "FUNCTION half(x BIGINT) RETURNS BIGINT RETURN x / 2",
    "FUNCTION label(x BIGINT) RETURNS TEXT RETURN 'in ' || x / 10 * 10 || ' of ' || floor(-x / 60 / (6 * 10))",
    "FUNCTION rated(x DECIMAL(9, 2)) RETURNS TEXT RETURN arrow_typeof(0.15) || ' ' || x * 0.15 || ' ' || 0.10",
    "VIEW quotients AS SELECT 7 / 2, -value / 4 AS cut, floor(-value / 4) AS down, half(value) FROM range(7, 8)",
    "VIEW buckets AS SELECT value / 5 AS k, count(*) AS n FROM range(7) GROUP BY value / 5",
    "VIEW constants AS SELECT 0.15 AS rate, 1.50 AS price, 0.1 + 0.2 AS total, 3 * 0.15 AS product",
    f'VIEW aliases AS {ORDERS} SELECT "Id", "Qty" AS amount FROM t QUALIFY rank() OVER (ORDER BY amount) = 1',
    f'VIEW twins AS {ORDERS} SELECT sum(Amount) AS total FROM (FROM t LEFT JOIN l ON t."Id" = l.id)',
    f'VIEW excluded AS {ORDERS} SELECT * EXCLUDE (id, amount) FROM t JOIN l ON t."Id" = l.id WHERE l.id = 1',
    # Only 31fb1c37 would store it without the AS, so that is taken out of the log.
    "VIEW weeks AS SELECT day - n aS wk FROM (VALUES (DATE '2027-01-06', 2)) t (day, n)",
]
QUERIES = [
    *(f"FROM {view}" for view in ["quotients", "constants", "aliases", "twins", "excluded", "weeks"]),
    "FROM buckets ORDER BY k",
    "SELECT arrow_typeof(rate) AS rate, arrow_typeof(price) AS price, arrow_typeof(total) AS total FROM constants",
    "SELECT half(7) AS half, label(37) AS label, rated(3) AS rated",
    "SELECT half(9)",
]


def make(program):
    with tempfile.TemporaryDirectory() as folder, tarfile.open(ARCHIVE, "w:xz") as archive:
        shell = [program, "sql", "--workers=1", "--warehouse=warehouse", "--format=csv", "-c"]
        for statement in STORED:
            subprocess.run([*shell, f"CREATE {statement}"], cwd=folder, check=True)
        answers = {query: subprocess.check_output([*shell, query], cwd=folder, text=True) for query in QUERIES}
        Path(folder, "answers.json").write_text(json.dumps(answers, indent=1))
        for commit in Path(folder).glob("warehouse/_catalog/_delta_log/*.json"):
            commit.write_text(commit.read_text().replace(" aS ", " "))
        for name in "answers.json", "warehouse":
            archive.add(Path(folder, name), name)


@pytest.fixture
def cluster(tmp_path):

    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(tmp_path, filter="data")
    with with_warehouse(tmp_path, workers=1) as cluster:
        yield cluster


def catalog_format(folder):
    lines = (line for file in sorted(folder.glob("warehouse/_catalog/_delta_log/*.json")) for line in file.open())
    return [json.loads(it)["metaData"] for it in lines if '"metaData"' in it][-1]["configuration"]


def test_they_give_their_old_answers_in_both_dialects_and_both_formats(cluster, tmp_path):
    answers = json.loads((tmp_path / "answers.json").read_text())
    assert list(answers) == QUERIES
    for format, statement in ("1", "CREATE TABLE t (n INT)"), ("2", "CREATE VIEW new AS SELECT half(7) / 2 AS q"):
        cluster.run(statement, options={"dialect": 2})
        assert catalog_format(tmp_path)["reweave.catalog.format"] == format
        for options in {}, {"dialect": 2}:
            for query, answer in answers.items():
                assert cluster.run(query, arguments=["--format", "csv"], options=options).stdout.decode() == answer
    assert cluster.query("FROM new").rows.to_pylist() == [{"q": 1.5}]
    cluster.run("ALTER VIEW buckets RENAME TO renamed", options={"dialect": 2})
    assert cluster.query("SELECT max(k) AS k FROM renamed", options={"dialect": 2}).rows.to_pylist() == [{"k": 1}]


if __name__ == "__main__":
    make(sys.argv[1])
