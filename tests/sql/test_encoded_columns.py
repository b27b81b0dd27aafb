"""Small dictionaries of texts and narrow decimals stay encoded through filters and aggregates, and change no answer."""

import pytest
from answers import Tables


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    """`mixed` has few values in its first file and many in the others. `digits` is a number wherever `kind` is."""
    columns = """i AS id, nullif(['a', 'bb', '', 'é', 'n', 'none'][1 + i * 7 % 6], 'none') AS kind, (i // 9000 % 3)::TEXT AS part,
        CASE WHEN kind = 'n' THEN (i % 5)::TEXT ELSE 'x' END AS digits, NULL::TEXT AS nothing,
        (CASE WHEN i < 30000 THEN i % 4 ELSE i END)::TEXT AS mixed"""
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add("t", f"SELECT {columns} FROM range(70000) r(i)", rows_per_file=30000)
    # DuckDB stores such decimals as integers, which PyArrow does not.
    prices = "i AS id, nullif(i % 900 - 450, 7)::DECIMAL(7, 2) AS small, (i * 1e11 / 7)::DECIMAL(18, 3) AS large"
    tables.db.execute(
        f"CREATE TABLE p AS SELECT {prices} FROM range(20000) r(i); COPY p TO '{tables.folder}/p.parquet'"
    )
    tables.declarations += f"CREATE EXTERNAL TABLE p STORED AS PARQUET LOCATION '{tables.folder}/p.parquet';"
    return tables.add("u", "SELECT unnest(['a', 'é', 'z', NULL]) AS kind")


@pytest.mark.parametrize("options", [{}, {"task_bytes": 200_000}], ids=["whole", "split"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT kind, part, nothing, count(*), sum(id), min(digits), count(DISTINCT mixed) FROM t GROUP BY ALL",
        "SELECT kind, part, count(*), max(mixed), count(nothing) FROM t WHERE id % 10 > 0 GROUP BY ROLLUP (kind, part)",
        "SELECT mixed, id % 2 AS odd, count(*) FROM t WHERE id < 30100 GROUP BY ALL",
        "SELECT id, kind, mixed FROM t WHERE kind IN ('a', '') AND (id < 20 OR id > 15000 AND part <> '0') ORDER BY id",
        "SELECT upper(kind) || part, coalesce(kind, nothing, 'no'), kind IS NULL, count(*) FROM t GROUP BY ALL",
        "SELECT sum(CASE WHEN kind = 'n' THEN digits::INT END), count(*) FILTER (WHERE part < digits) FROM t",
        "SELECT sum(digits::INT + 1) FROM t WHERE kind = 'n'",
        "SELECT kind, part, count(*) FROM t JOIN u USING (kind) WHERE u.kind LIKE '_' GROUP BY ALL",
        "SELECT id, kind, rank() OVER (PARTITION BY part ORDER BY kind) AS r FROM t WHERE id % 3 = 0 ORDER BY id LIMIT 9",
        "SELECT * FROM t WHERE kind = 'bb' AND id % 5000 = 1",
        "SELECT small, sum(large), min(small), sum(small * 3 - large), count(*) FROM p WHERE id % 9 > 0 GROUP BY 1",
        "SELECT * FROM p WHERE small BETWEEN -3 AND 9 AND large > 1e12 AND abs(small) + id > 5000",
        "SELECT a.id, a.large FROM p a JOIN p b USING (small) WHERE b.id < 3",
    ],
)
def test_answers_are_those_of_plain_columns(cluster, tables, query, options):
    tables.check(cluster, query, ordered="ORDER BY id" in query, **options)


def test_a_random_number_is_drawn_for_each_row(cluster, tables):
    query = "SELECT count(DISTINCT length(part) + random()) > 60000 AS differ FROM t"
    tables.check(cluster, query)
