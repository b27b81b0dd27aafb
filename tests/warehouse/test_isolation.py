"""Pairs of statements on one table end as if they had run in turn, or one of them fails and changes nothing."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest
from adbc_driver_manager import Error as DriverError
from harness.warehouse import Session

START = [(1, 10, "a"), (2, 10, "a"), (3, 20, "b")]
UPSERT = "ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = t.n + s.n WHEN NOT MATCHED THEN INSERT *"

# Each statement, with what it makes of the rows (id, n, p) when it runs alone.
APPENDS = {
    "INSERT INTO @ VALUES (4, 40, 'a')": lambda rows: [*rows, (4, 40, "a")],
    "INSERT INTO @ VALUES (5, 20, 'b')": lambda rows: [*rows, (5, 20, "b")],
}
EDITS = {
    "DELETE FROM @ WHERE id NOT IN (SELECT max(id) FROM @ GROUP BY n)": lambda rows: [
        row for row in rows if row[0] in {max(id for id, other, _ in rows if other == n) for _, n, _ in rows}
    ],
    "UPDATE @ t SET n = (SELECT sum(n) FROM @ u WHERE u.p = t.p)": lambda rows: [
        (id, sum(n for _, n, other in rows if other == p), p) for id, _, p in rows
    ],
    "UPDATE @ SET p = 'b' WHERE p = 'a'": lambda rows: [(id, n, "b" if p == "a" else p) for id, n, p in rows],
    "DELETE FROM @ WHERE p = 'b'": lambda rows: [row for row in rows if row[2] != "b"],
}
OTHERS = {
    f"MERGE INTO @ t USING (VALUES (4, 1, 'a')) s (id, n, p) {UPSERT}": lambda rows: (
        [(id, n + (id == 4), p) for id, n, p in rows] + [(4, 1, "a")] * all(row[0] != 4 for row in rows)
    ),
    "INSERT INTO @ SELECT max(id) + 10, count(*), 'c' FROM @": lambda rows: [
        *rows,
        (max(rows)[0] + 10, len(rows), "c"),
    ],
    "INSERT OVERWRITE @ SELECT id, n * 2, p FROM @": lambda rows: [(id, n * 2, p) for id, n, p in rows],
    "OPTIMIZE @": lambda rows: rows,
}
STATEMENTS = APPENDS | EDITS | OTHERS


def commits(session, statement):
    try:
        session(statement)
    except DriverError as error:
        assert "was changed while the job ran" in str(error)
        return False
    return True


def in_turn(statements):
    rows = START
    for statement in statements:
        rows = STATEMENTS[statement](rows)
    return sorted(rows)


@pytest.mark.parametrize("seed", [1, 2])
def test_two_statements_at_once_end_as_in_some_order(cluster, sql, seed):
    pairs = Random(seed).sample(list(itertools.product(STATEMENTS, repeat=2)), 30)
    with Session(cluster) as other, ThreadPoolExecutor(2) as pool:
        for number, pair in enumerate([*itertools.product(APPENDS, EDITS), *pairs]):
            table = f"t{number}"
            sql(f"CREATE TABLE {table} PARTITIONED BY (p) AS FROM (VALUES {START[0]}) v (id, n, p)")
            sql(f"INSERT INTO {table} VALUES {START[1]}, {START[2]}")
            outcomes = list(pool.map(commits, [sql, other], [it.replace("@", table) for it in pair]))
            committed = list(itertools.compress(pair, outcomes))
            assert sorted(sql(f"FROM {table}")) in map(in_turn, itertools.permutations(committed)), (pair, outcomes)
            must_commit = APPENDS | EDITS if APPENDS.keys() & pair else {}
            assert committed and all(it in committed for it in pair if it in must_commit), (pair, outcomes)
