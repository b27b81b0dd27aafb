"""A name without quotes finds the one column that differs from it only in case."""

import re

import pytest
from answers import Tables
from answers.cases import each_case
from deltalake import DeltaTable
from harness.command_line import in_warehouse, is_refused, rows
from harness.open_bugs import open_bug


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add(
        "t",
        """SELECT i AS ID, ['Leeds', 'leeds', 'Porto'][i % 3 + 1] AS City, i * 7 % 23 AS Amount, [i, 1] AS Items,
        {'Name': 'n' || i, 'Tags': [{'Key': i}]} AS Buyer FROM range(12) r(i)""",
    )
    return tables.add("u", "SELECT i + 9 AS id, i AS amount, 'z' || i % 2 AS Zone FROM range(6) r(i)")


@each_case("query")
def test_in_every_clause(cluster, tables, query):
    tables.check(cluster, query)


@pytest.mark.parametrize("header", ["city,amount", "City,Amount"])
def test_a_column_is_found_by_the_name_that_its_header_gives_it(cluster, tmp_path, header):
    (tmp_path / "t.csv").write_text(f"{header}\nLeeds,9\n")
    query = "SELECT City, sum(Amount) AS total FROM 't.csv' WHERE City = 'Leeds' GROUP BY 1"
    assert cluster.query(query, cwd=tmp_path).rows.to_pylist() == [{header[:4]: "Leeds", "total": 9}]


TWINS = '(SELECT 1 AS "Amount", 2 AS "AMOUNT")'


@each_case(
    "query, expected",
    (f"SELECT Amount, AMOUNT FROM {TWINS}", [1, 2]),
    (f"SELECT Amount, t.AMOUNT FROM (SELECT *, 3 AS amount FROM {TWINS}) t", [3, 3]),
)
def test_an_exact_name_comes_first(cluster, query, expected):
    assert [column.to_pylist() for column in cluster.query(query).rows.columns] == [[value] for value in expected]


@pytest.mark.parametrize(
    ("query", "words"),
    [
        (f"SELECT amount FROM {TWINS}", 'write "AMOUNT" or "Amount"'),
        (f"SELECT (SELECT t.amount FROM {TWINS} t) FROM (SELECT 1 AS amount) t", "ambiguous"),
        (f"SELECT 1 FROM {TWINS} a JOIN (SELECT 1 AS amount) b USING (amount)", "ambiguous"),
        (f"SELECT * EXCLUDE (amount) FROM {TWINS}", "ambiguous"),
        ("SELECT s.key FROM (SELECT {'Key': 1, 'KEY': 2} AS s)", "ambiguous"),
        ('SELECT id FROM (SELECT 1 AS "ID") a, (SELECT 2 AS "ID") b', "mbiguous"),
        ('SELECT "amount" FROM (SELECT 1 AS "Amount")', 'did you mean "Amount"'),
    ],
)
def test_a_name_with_two_candidates_or_in_quotes_is_refused(cluster, query, words):
    assert words in cluster.run(query, code=2).stderr


@pytest.mark.parametrize("name", ["City", "Ärger"])
def test_partitioned_by(cluster, tmp_path, name):
    clause = f"PARTITIONED BY ({name.lower()})"
    cluster.run(f"""COPY (SELECT 1 AS n, 'a' AS "{name}") TO '{tmp_path}/t' STORED AS DELTA {clause}""")
    assert DeltaTable(tmp_path / "t").metadata().partition_columns == [name]

    (tmp_path / f"in/{name}=a").mkdir(parents=True)
    (tmp_path / f"in/{name}=a/1.csv").write_text("n\n1\n")
    for columns in ("", f'(n INT, "{name}" VARCHAR)'):
        table = f"CREATE EXTERNAL TABLE t {columns} STORED AS CSV {clause} LOCATION '{tmp_path}/in/'"
        assert cluster.query(f"{table}; SELECT n FROM t WHERE {name} = 'a'").rows.to_pylist() == [{"n": 1}]


def test_a_name_does_not_pass_over_the_column_that_is_spelled_just_so(cluster):
    tables = """(SELECT 1 AS id, 10 AS "Amount") u JOIN (SELECT 1 AS id, 100 AS amount) v USING (id)"""
    for name in "Amount", "amount":
        assert "Ambiguous" in cluster.run(f"SELECT sum({name}) FROM {tables}", code=2).stderr
    rows = cluster.query(f'SELECT u.Amount AS a, "amount" AS b FROM {tables}').rows
    assert rows.to_pylist() == [{"a": 10, "b": 100}]


RATES = '(VALUES (1, 9, 1), (2, 1, 9)) t (id, "Amount", rate)'


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, rate AS amount FROM {} QUALIFY rank() OVER (ORDER BY amount) = 1",
        "SELECT id, rate AS amount FROM {} ORDER BY -amount",
        "SELECT rate AS amount FROM {} GROUP BY rate HAVING max(amount) > 1",
        'SELECT sum(rate) AS amount FROM {} GROUP BY "Amount" HAVING amount > 1',
        "SELECT rate AS amount, count(*) FROM {} GROUP BY rate, ROLLUP (amount)",
        "SELECT rate AS amount FROM {} GROUP BY 1, amount % 2",
        "SELECT rate AS amount FROM {} GROUP BY 1 ORDER BY max(amount)",
        'SELECT rate AS amount FROM {} GROUP BY 1, "Amount" % 2 HAVING amount % 2 = 1',
        "FROM (SELECT *, -amount AS amount FROM {}) ORDER BY amount",
        "SELECT DISTINCT ON (amount) * FROM (FROM {} LEFT JOIN (SELECT 1 AS id, 5 AS amount) u USING (id))",
        "FROM (SELECT *, -amount AS amount FROM {}) JOIN (SELECT 9 AS amount) u USING (amount)",
        "SELECT 0 AS amount, count(*) FROM {} GROUP BY amount",
        "SELECT amount FROM (SELECT *, -amount AS amount FROM {})",
        "WITH a AS (SELECT *, -amount AS amount FROM {}), b AS (FROM a) SELECT id FROM b WHERE b.amount > 0",
        "SELECT * EXCLUDE (amount) FROM {} JOIN (SELECT 1 AS id, 5 AS amount) u USING (id)",
        "SELECT amount FROM (SELECT t.*, u.* FROM {}, (SELECT 5 AS amount) u)",
        "SELECT amount FROM (FROM {} LEFT JOIN (SELECT 9 AS amount) u ON t.amount = u.amount)",
        "SELECT * REPLACE (0 AS amount) FROM {}, (SELECT 5 AS amount)",
    ],
)
def test_an_alias_does_not_hide_a_column_with_a_capital(cluster, query):
    assert 'amount is ambiguous; write "Amount"' in cluster.run(query.format(RATES), code=2).stderr


@pytest.mark.parametrize(
    "query, expected",
    [
        ('SELECT id, rate AS amount FROM {} QUALIFY rank() OVER (ORDER BY "amount") = 1', [1, 1]),
        ('SELECT id, rate AS amount FROM {} QUALIFY rank() OVER (ORDER BY "Amount") = 1', [2, 9]),
        ("SELECT id, rate AS amount FROM {} ORDER BY amount LIMIT 1", [1, 1]),
        ('SELECT id, -"Amount" AS amount FROM {} QUALIFY rank() OVER (ORDER BY amount) = 1', [1, -9]),
        ("SELECT rate * 2 AS amount, count(*) FROM {} GROUP BY amount HAVING amount > 2", [18, 1]),
        ("SELECT rate AS amount FROM {} GROUP BY ROLLUP (amount) ORDER BY -amount LIMIT 1", [9]),
        ("SELECT id, sum(rate) AS amount FROM {} GROUP BY id HAVING amount > 1 ORDER BY -amount", [2, 9]),
        ('SELECT "Amount", "amount" FROM (SELECT *, -amount AS amount FROM {}) WHERE id = 1', [9, -9]),
        ("SELECT amount FROM (SELECT id, -amount AS amount FROM {}) WHERE id = 1", [-9]),
        ('SELECT * EXCLUDE ("Amount", "amount") FROM {} JOIN (SELECT 1 AS id, 5 AS amount) u USING (id)', [1, 1]),
        ("SELECT amount FROM (FROM (SELECT 5 AS amount) u, {}) WHERE id = 1", [5]),
        ("SELECT amount FROM (FROM {} JOIN (SELECT 9 AS amount) u ON id > 0 AND u.amount = t.amount)", [9]),
        ("SELECT rate AS amount, count(*) FROM {} GROUP BY 1 HAVING amount > 1", [9, 1]),
        ("SELECT rate AS amount, count(*) FROM {} GROUP BY ALL ORDER BY -amount LIMIT 1", [9, 1]),
        ("SELECT rate AS amount FROM {} GROUP BY rate HAVING amount > 1 AND max(id) > 0", [9]),
        ("SELECT amount FROM (FROM {}, (SELECT 9 AS amount) u WHERE u.amount = t.amount)", [9]),
        ("SELECT amount FROM (FROM ({} JOIN (SELECT 9 AS amount) u ON u.amount = t.amount))", [9]),
        (
            "SELECT amount FROM (FROM {} JOIN range(10) ON t.amount = value "
            "JOIN (SELECT 9 amount) u ON u.amount = value)",
            [9],
        ),
        ('SELECT "amount" FROM (SELECT *, -amount AS amount FROM {}) ORDER BY amount LIMIT 1', [-9]),
        ("SELECT * EXCLUDE (t.amount) FROM {} JOIN (SELECT 1 AS id, 5 AS amount) u USING (id)", [1, 1, 5]),
    ],
)
def test_such_a_name_is_found_where_it_has_one_meaning(cluster, query, expected):
    columns = cluster.query(query.format(RATES)).rows.columns
    assert [column.to_pylist() for column in columns] == [[value] for value in expected]


@pytest.mark.parametrize(
    "query, expected",
    [
        ("SELECT id, rate AS amount FROM {} QUALIFY rank() OVER (ORDER BY @) = 1", "1,1"),
        ("SELECT 0 AS amount, count(*) FROM {} GROUP BY @", "0,2"),
        ("SELECT max(@) FROM (FROM {} LEFT JOIN (SELECT 1 AS id, 5 AS amount) u USING (id))", "5"),
        ("SELECT * EXCLUDE (@) FROM {} JOIN (SELECT 1 AS id, 5 AS amount) u USING (id)", "1,9,1"),
    ],
)
def test_lower_case_still_comes_first_in_a_view_that_was_stored(tmp_path, query, expected):
    """31fb1c37 stored such a view without the quotes, so they are taken out of the catalog's log."""
    create = f"CREATE VIEW v AS {query.format(RATES)}"
    assert is_refused(in_warehouse(tmp_path, create.replace("@", "amount")), "ambiguous")
    rows(in_warehouse(tmp_path, create.replace("@", '"amount"')))
    [commit] = [it for it in (tmp_path / "warehouse/_catalog/_delta_log").glob("*.json") if "rate" in it.read_text()]
    text, count = re.subn(r'\\+"amount\\+"', "amount", commit.read_text())
    assert count > 0
    commit.write_text(text)
    assert rows(in_warehouse(tmp_path, "FROM v")) == [expected]


@open_bug("wrong", shows="the later column was left out")
def test_exclude_does_not_take_the_later_of_a_subquerys_two_columns(tmp_path):
    done = in_warehouse(tmp_path, f"SELECT * EXCLUDE (amount) FROM (SELECT *, -amount AS amount FROM {RATES} LIMIT 1)")
    assert is_refused(done, "ambiguous") or rows(done) == ["1,1,-9"], "the later column was left out"
