"""Over inferred text, any query gives the answer of the properly typed column, or an error that names the cause."""

import random
from datetime import date, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.command_line import alone, answer, is_refused
from harness.samples import WAREHOUSE

DAYS = [date(2027, 1, 25) + timedelta(days) for days in (0, 3, 19, 50)]
AMOUNTS = [9.5, 80.25, 100.0, 1250.5]
# The values, and the spellings from which each row draws one.
COLUMNS = {
    "sound": ([1.5, 2.25, 7.75, 9.5], [lambda it: f"{it:.2f}".replace(".", ",")]),
    "amounts": (AMOUNTS, ["{:,.2f}".format]),
    "two spellings": (DAYS, ["{:%d/%m/%Y}".format, "{:%Y-%m-%d}".format]),
    "a zone": ([datetime(it.year, it.month, it.day, 9, 30) for it in DAYS], ["{:%d/%m/%Y %H:%M} AEST".format]),
    "an abbreviation": ([9, 10, 85, 100], ["Rs. {}".format]),
    "wide digits": ([9, 10, 85, 100], [lambda it: "".join(chr(ord(digit) + 0xFEE0) for digit in str(it))]),
    "signed durations": ([-75, -15, -5, 10], [lambda it: f"{'-' * (it < 0)}{abs(it) // 60}:{abs(it) % 60:02}"]),
    "halves of a day": (
        [datetime(2027, 1, 25, hour, 30) for hour in (0, 9, 12, 13)],
        [lambda it: f"{it:%Y-%m-%d %I:%M} {'a.m.' if it.hour < 12 else 'p.m.'}"],
    ),
}
# Each hands on the columns `n` and `v` of `f` as they are.
ROUTES = [
    "SELECT n, v FROM f",
    "SELECT n, s.v AS v FROM (SELECT n, {'v': v} AS s FROM f)",
    "SELECT n, unnest([v]) AS v FROM f",
    "SELECT n, m['k'] AS v FROM (SELECT n, map(['k'], [v]) AS m FROM f)",
    "SELECT n, map_values(map(['k'], [v]))[1] AS v FROM f",
    "SELECT n, any_value(v) AS v FROM f GROUP BY n",
    "SELECT a.n, b.v FROM f a LEFT JOIN f b ON a.n = b.n",
    "SELECT n, (SELECT any_value(v) FROM f b WHERE b.n = a.n) AS v FROM f a",
    "SELECT n, v FROM f WHERE n < 5 UNION ALL SELECT n, v FROM f WHERE n >= 5",
]
# Each gives a column of integers.
QUESTIONS = [
    "SELECT n FROM t ORDER BY v, n",
    "SELECT n FROM t ORDER BY {'v': v, 'n': n}",
    "SELECT rank() OVER (ORDER BY v) FROM t ORDER BY n",
    "SELECT count(*) OVER (PARTITION BY v) FROM t ORDER BY n",
    "SELECT row_number() OVER (PARTITION BY {'v': v} ORDER BY n) FROM t ORDER BY n",
    "SELECT count(*) FROM (SELECT DISTINCT ON (v) n FROM t)",
    "SELECT count(*) FROM (SELECT DISTINCT [v] FROM t)",
    "SELECT count(*) FROM (SELECT {'v': v} AS s FROM t GROUP BY s)",
    "SELECT count(*) FROM (SELECT DISTINCT [{'v': v}] FROM t)",
    "SELECT count(DISTINCT (v, n > 0)) FROM t",
    "SELECT count(DISTINCT v, n > 0) FROM t",
    "SELECT cardinality(array_agg(DISTINCT v)) FROM t",
    "SELECT cardinality(array_distinct(array_agg(v))) FROM t",
    "SELECT cardinality(array_remove_all(array_agg(v), first_value(v ORDER BY n))) FROM t",
    "SELECT cardinality(array_union(array_agg(v) FILTER (WHERE n < 9), array_agg(v))) FROM t",
    "SELECT max({'v': v, 'n': n})['n'] FROM t",
    "SELECT max({'n': n, 'v': v})['n'] FROM t",
    "SELECT count(*) FROM t WHERE v = (SELECT max(v) FROM t)",
    "SELECT count(*) FROM t WHERE v = (SELECT mode(v) FROM t)",
    "SELECT count(*) FROM t WHERE v <= (SELECT percentile_disc(0.3) WITHIN GROUP (ORDER BY v) FROM t)",
    "SELECT count(*) FROM t a JOIN t b ON a.v = b.v",
    "SELECT count(*) FROM t a JOIN t b ON a.v < b.v",
    "SELECT count(*) FROM t a LEFT JOIN t b ON a.n = b.n + 3 WHERE b.v IS NULL",
    "SELECT count(*) FROM t a FULL JOIN t b ON a.n = b.n + 3 WHERE a.v IS DISTINCT FROM b.v",
]
EMPTY = "CREATE TABLE {t} AS FROM 'f.csv' LIMIT 0"
# Each leaves the rows of the file in a table.
LOADS = [
    ["CREATE TABLE {t} AS FROM 'f.csv'"],
    [EMPTY, "INSERT INTO {t} FROM 'f.csv'"],
    ["CREATE TABLE {t} PARTITIONED BY (v) AS FROM 'f.csv'"],
    [EMPTY, "MERGE INTO {t} USING 'f.csv' f ON {t}.n = f.n WHEN NOT MATCHED THEN INSERT *"],
    ["CREATE TABLE {t} AS FROM 'other.csv'", "INSERT OVERWRITE {t} FROM 'f.csv'"],
    [EMPTY, "COPY (FROM 'f.csv') TO 'export.parquet' STORED AS PARQUET", "INSERT INTO {t} FROM 'export.parquet'"],
]
CONDITIONS = [
    "v < (SELECT any_value(v) FROM {t} WHERE n = {n})",
    "v >= (SELECT any_value(v) FROM {t} WHERE n = {n})",
    "v = (SELECT max(v) FROM {t})",
    "v NOT IN (SELECT v FROM {t} WHERE n = {n})",
    "n NOT IN (SELECT min(n) FROM {t} GROUP BY v)",
]
# After each, only the rows that do not meet the condition have a number.
EDITS = [
    "DELETE FROM {t} WHERE {condition}",
    "UPDATE {t} SET n = NULL WHERE {condition}",
    "MERGE INTO {t} USING (SELECT n FROM {t} WHERE {condition}) s ON {t}.n = s.n WHEN MATCHED THEN DELETE",
]


def write_both(folder, column, draw):
    """Writes the same rows with their types and as text."""
    values, spellings = COLUMNS[column]
    values = draw.sample(values * 4, 16)
    pq.write_table(pa.table({"n": range(len(values)), "v": values}), folder / "f.parquet")
    lines = "".join(f'{n},"{draw.choice(spellings)(value)}"\n' for n, value in enumerate(values))
    (folder / "f.csv").write_text("n,v\n" + lines)


@pytest.mark.parametrize("column", COLUMNS)
def test_a_query_gives_the_typed_columns_answer_or_names_the_cause(cluster, tmp_path, column):
    draw = random.Random(column)
    write_both(tmp_path, column, draw)
    for question in QUESTIONS:
        script = f"CREATE VIEW t AS {draw.choice(ROUTES)}; {question}"
        typed = cluster.run(f"CREATE VIEW f AS FROM 'f.parquet'; {script}", cwd=tmp_path)
        text = cluster.run(f"CREATE VIEW f AS FROM 'f.csv'; {script}", cwd=tmp_path, code=None)
        if text.code:
            assert column != "sound" and "inferred as text" in text.stderr, f"{script}\n{text.stderr}"
        else:
            assert text.rows.column(0).to_pylist() == typed.rows.column(0).to_pylist(), script


@pytest.mark.parametrize("column", COLUMNS)
def test_an_edit_of_stored_text_takes_the_typed_columns_rows_or_none(tmp_path, column):
    draw = random.Random(column)
    write_both(tmp_path, column, draw)
    (tmp_path / "other.csv").write_text("n,v\n0,5\n1,NA\n")
    for number, load in enumerate(LOADS):
        table, condition, n = f"t{number}", draw.choice(CONDITIONS), draw.randrange(16)
        for statement in load:
            answer(tmp_path, statement.format(t=table), *WAREHOUSE)
        edit = draw.choice(EDITS).format(t=table, condition=condition.format(t=table, n=n))
        done = alone(tmp_path, edit, *WAREHOUSE)
        if done.returncode:
            assert column != "sound" and is_refused(done, "inferred as text"), f"{load}\n{edit}\n{done.stderr}"
        taken = "false" if done.returncode else condition.format(t="'f.parquet'", n=n)
        left = answer(tmp_path, f"SELECT n FROM {table} WHERE n >= 0 ORDER BY n", *WAREHOUSE)
        assert left == answer(tmp_path, f"SELECT n FROM 'f.parquet' WHERE NOT ({taken}) ORDER BY n"), f"{load}\n{edit}"
