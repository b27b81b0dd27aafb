"""Random sequences of MERGE, UPDATE, DELETE and upkeep give what DuckDB does, and `deltalake` reads every version."""

import random
from collections import Counter

import deltalake
import duckdb
import pytest

COLUMNS = "id BIGINT, part INT, n INT, note TEXT, tags INT[]"


def rows(draw):
    start, count, step = draw.randrange(300), draw.choice([0, 1, 5, 60, 400]), draw.choice([1, 3, 7])
    return f"""
        SELECT nullif(i, {draw.randrange(300)}) AS id, nullif(i % 4, 3)::INT AS part,
            (i * {draw.randrange(9)} % 10)::INT AS n,
            nullif('note ' || (i % 5), 'note 0') AS note, [i::INT, 1::INT] AS tags
        FROM range({start}, {start + count * step}, {step}) r (i)"""


def condition(draw, table):
    return draw.choice([
        f"{table}.id % {draw.randrange(2, 9)} = 0",
        f"{table}.id BETWEEN {draw.randrange(200)} AND {draw.randrange(400)}",
        f"{table}.part = {draw.randrange(3)} AND {table}.n > 4",
        f"{table}.note IS DISTINCT FROM 'note 1' AND {table}.part IS NULL",
        f"CASE WHEN {table}.n < 3 THEN {table}.note < 'note 3' ELSE false END",
    ])  # fmt: skip


def where(draw):
    nested = [
        f"id IN (SELECT id FROM ({rows(draw)}))",
        f"EXISTS (SELECT 1 FROM ({rows(draw)}) s WHERE s.id = t.id AND s.n < t.n)",
        "n > (SELECT avg(n) + 3 FROM t)",
        "false",
    ]
    return draw.choice([condition(draw, "t"), draw.choice(nested)])


def assignments(draw, table):
    values = [
        f"n = ({table}.n + t.n + 1) % 10",
        f"part = nullif({table}.n % 4, 3)",
        f"note = left({table}.note || '!', 9)",
        f"tags = [{table}.n]",
    ]
    return ", ".join(draw.sample(values, draw.randint(1, 3)))


def merge(draw):
    kinds = {
        "MATCHED": ("st", ["DELETE", "UPDATE SET *", f"UPDATE SET {assignments(draw, 's')}", "DO NOTHING"]),
        "NOT MATCHED": ("s", ["INSERT *", "INSERT (n, id) VALUES (s.n + 1, s.id)"]),
        "NOT MATCHED BY SOURCE": ("t", ["DELETE", f"UPDATE SET {assignments(draw, 't')}"]),
    }
    clauses = []
    for kind in draw.sample(sorted(kinds), draw.randint(1, 3)):
        tables, actions = kinds[kind]
        conditions = [f"AND {condition(draw, draw.choice(tables))}" for _ in range(draw.randint(1, 2))]
        if "SOURCE" not in kind and draw.random() < 0.6:
            conditions[-1] = ""
        clauses += [f"WHEN {kind} {it} THEN {draw.choice(actions)}" for it in conditions]
    on = draw.choice(
        ["t.id = s.id", "t.id = s.id AND t.part = 1", "t.id IS NOT DISTINCT FROM s.id", "t.id = s.id AND t.n < s.n"]
    )
    return f"MERGE INTO t USING ({rows(draw)}) s ON {on} {' '.join(clauses)}"


def statement(draw):
    return draw.choice([
        merge(draw),
        merge(draw),
        merge(draw),
        f"INSERT INTO t {rows(draw)}",
        f"UPDATE t SET {assignments(draw, 't')} WHERE {where(draw)}",
        f"DELETE FROM t WHERE {where(draw)}",
    ])  # fmt: skip


def bag(table):
    return Counter(str(list(row.values())) for row in table.to_pylist())


@pytest.mark.parametrize("seed", range(6))
def test_random_statements_agree_with_duckdb(cluster, sql, seed):
    draw, duck = random.Random(seed), duckdb.connect()
    duck.execute(f"SET threads = 1; CREATE TABLE t ({COLUMNS})")
    sql(f"CREATE TABLE t ({COLUMNS})" + " PARTITIONED BY (part)" * (seed % 2))
    versions = [duck.sql("FROM t").to_arrow_table()]
    for step in range(25):
        text = statement(draw) if step else f"INSERT INTO t {rows(draw)}"
        if step % 9 == 8:
            text = "OPTIMIZE t"
        elif step % 11 == 10:
            version = draw.randrange(len(versions))
            duck.register("older", versions[version]).execute("DELETE FROM t; INSERT INTO t FROM older")
            text = f"RESTORE t TO VERSION AS OF {version}"
        else:
            duck.execute(text)
        # Tasks this small divide files.
        cluster.run(text, options=draw.choice([{}, {"task_bytes": 4000, "broadcast_limit": 0}]))
        versions.append(duck.sql("FROM t").to_arrow_table())
        assert bag(sql.table("FROM t")) == bag(versions[-1]), text
    location = sql.location("t")
    for version, expected in enumerate(versions):
        assert bag(deltalake.DeltaTable(location, version=version).to_pyarrow_table()) == bag(expected)
    sql("VACUUM t RETAIN 0 HOURS FORCE")
    assert bag(deltalake.DeltaTable(location).to_pyarrow_table()) == bag(versions[-1])
