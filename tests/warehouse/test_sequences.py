"""Random statements must succeed or fail as in DuckDB, and leave the same tables. `deltalake` reads each version."""

import multiprocessing
import random
from concurrent.futures import ProcessPoolExecutor

import adbc_driver_manager as adbc
import duckdb
import pytest
from harness import assert_same_rows, connect, read_delta
from harness.warehouse import Session, with_warehouse

LISTING = "SELECT table_schema || '.' || table_name AS name, table_type FROM information_schema.tables ORDER BY 1"
TYPES = {"INT": ["1", "-7"], "TEXT": ["'a'", "'it''s'"], "DATE": ["'2027-01-04'"], "DECIMAL(9, 2)": ["0.1", "3"]}


def draw(rng, db, step):
    """A statement, and what DuckDB runs for it. Each table starts with `k INT` and `p TEXT`."""
    names = [f"{schema}.{name}" for schema in ("public", "s") for name in "abc"]
    there = dict(db.execute(LISTING).fetchall())
    new, (old, source) = rng.choice(names), rng.choices(names + 6 * [*there], k=2)
    rows = rng.choice(
        [
            f"SELECT (n + {step})::INT AS k, 'p' || (n % {rng.randint(1, 3)})::TEXT AS p FROM range(5) r (n)",
            f"SELECT (k + 1)::INT AS k, p FROM {source} WHERE k % 3 <> {rng.randrange(3)}",
        ]
    )

    def create(kind):
        return rng.choice([f"CREATE {kind}", f"CREATE OR REPLACE {kind}", f"CREATE {kind} IF NOT EXISTS"])

    match rng.randrange(15):
        case 0:
            return (f"{create('TABLE')} {new} (k INT, p TEXT)",) * 2
        case 1 | 2:
            start = f"{create('TABLE')} {new}"
            # DuckDB finds fault with a query even if it does not run it.
            rows = "SELECT 1::INT AS k, 'p0' AS p" if "IF NOT" in start else rows
            return f"{start} {rng.choice(['', 'PARTITIONED BY (p)'])} AS {rows}", f"{start} AS {rows}"
        case 3 | 4:
            return (f"INSERT INTO {old} {rng.choice(['', '(k, p)', 'BY NAME'])} {rows}",) * 2
        case 5 | 6:
            columns = "FROM information_schema.columns WHERE table_schema || '.' || table_name = ?"
            types = db.execute(f"SELECT data_type {columns} ORDER BY ordinal_position", [old]).fetchall()
            values = {"INTEGER": "INT", "VARCHAR": "TEXT", "DECIMAL(9,2)": "DECIMAL(9, 2)", "DATE": "DATE"}
            tuples = (", ".join(rng.choice([*TYPES[values[it]], "NULL"]) for [it] in types) or "1" for _ in range(3))
            return (f"INSERT INTO {old} VALUES ({'), ('.join(tuples)})",) * 2
        case 7:
            theirs = f"CREATE TEMP TABLE x AS {rows}; DELETE FROM {old}; INSERT INTO {old} (k, p) FROM x; DROP TABLE x"
            return f"INSERT OVERWRITE {old} (k, p) {rows}", theirs
        case 8:
            column = f"{rng.choice(['', 'IF NOT EXISTS'])} c{rng.randrange(3)} {rng.choice(list(TYPES))}"
            return (f"ALTER TABLE {old} ADD COLUMN {column}",) * 2
        case 9:
            # Here ALTER TABLE renames a view too, and nothing is renamed to its own name.
            kind, rest = (
                "VIEW" if there.get(old) == "VIEW" else "TABLE",
                f"{old} RENAME TO {rng.choice('abc'.replace(old[-1], ''))}",
            )
            return f"ALTER TABLE {rest}", f"ALTER {kind} {rest}"
        case 10:
            return (f"DROP {rng.choice(['TABLE', 'VIEW'])} {rng.choice(['', 'IF EXISTS'])} {old}",) * 2
        case 11:
            return (f"CREATE VIEW {new} AS SELECT k, p FROM {source} WHERE k % 2 = 0",) * 2
        case 12 | 13:
            return (f"CREATE SCHEMA {rng.choice(['', 'IF NOT EXISTS'])} s",) * 2
        case _:
            ours = f"DROP SCHEMA {rng.choice(['s', 'IF EXISTS s', 's CASCADE'])}"
            # DuckDB forgets that a schema holds a table once a column has been added to that.
            is_refused = "CASCADE" not in ours and any(name.startswith("s.") for name in there)
            return ours, "SELECT error('not empty')" if is_refused else ours


def outcome(run, statement):
    try:
        return run(statement)
    except (adbc.ProgrammingError, duckdb.Error):
        return None


def run_sequence(sql, seed, steps):
    """Returns the rows that each version of each table must have."""
    rng, db, versions = random.Random(seed), connect(), {}
    db.execute("CREATE SCHEMA public")
    for step in range(steps):
        ours, theirs = draw(rng, db, step)
        print(ours)
        db.begin()
        succeeds = outcome(db.execute, theirs) is not None
        db.execute("COMMIT" if succeeds else "ROLLBACK")
        if not succeeds:
            assert outcome(sql, ours) is None
            continue
        sql(ours)
        assert sql(LISTING) == (listing := db.execute(LISTING).fetchall())
        for name, kind in listing:
            expected = outcome(lambda query: db.sql(query).to_arrow_table(), f"FROM {name}")
            actual = outcome(sql.table, f"FROM {name}")
            assert (expected is None) == (actual is None), name
            if expected is not None:
                assert expected.column_names == actual.column_names
                assert sorted(expected.to_pylist(), key=repr) == sorted(actual.to_pylist(), key=repr), name
            if kind != "VIEW":
                [detail] = sql.table(f"DESCRIBE DETAIL {name}").to_pylist()
                versions[detail["location"], detail["version"]] = expected
    assert all(version == 0 or (location, version - 1) in versions for location, version in versions)
    assert len(versions) > steps / 8
    return versions


@pytest.mark.parametrize("seed", [1, 2])
def test_a_random_sequence_in_a_folder(sql, seed):
    for (location, version), rows in run_sequence(sql, seed, 120).items():
        assert_same_rows(rows, read_delta(location, version))


def test_a_random_sequence_in_a_bucket(tmp_path, s3):
    s3.bucket("lake")
    with with_warehouse(tmp_path, "s3://lake/ware house", env=s3.env) as cluster, Session(cluster) as sql:
        versions = run_sequence(sql, 3, 100)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        for (location, version), rows in versions.items():
            assert_same_rows(rows, process.submit(read_delta, location, version, s3.env).result())
