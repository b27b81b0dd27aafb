"""A name without quotes finds the one column that differs from it only in case."""

import re

import duckdb
import pytest
from answers import Tables
from answers.cases import each_case
from deltalake import DeltaTable
from harness.command_line import alone, is_refused, rows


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
)
def test_an_exact_name_comes_first(cluster, query, expected):
    assert [column.to_pylist() for column in cluster.query(query).rows.columns] == [[value] for value in expected]


@pytest.mark.parametrize(
    ("query", "words"),
    [
        (f"SELECT amount FROM {TWINS}", 'write "AMOUNT" or "Amount"'),
        (f"SELECT (SELECT t.amount FROM {TWINS} t) FROM (SELECT 1 AS amount) t", "ambiguous"),
        (f"SELECT 1 FROM {TWINS} a JOIN (SELECT 1 AS amount) b USING (amount)", "ambiguous"),
        (f"SELECT Amount FROM (SELECT *, 3 AS amount FROM {TWINS})", "ambiguous"),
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


def test_an_alias_does_not_hide_a_column_with_a_capital(cluster):
    query = 'SELECT id, rate AS amount FROM (VALUES (1, 9, 1), (2, 1, 9)) t (id, "{}", rate) '
    query += "QUALIFY rank() OVER (ORDER BY {}) = 1"
    assert '"Amount" for the column' in cluster.run(query.format("Amount", "amount"), code=2).stderr
    for header, key, id in ("amount", "amount", 2), ("Amount", '"Amount"', 2), ("Amount", '"amount"', 1):
        assert cluster.query(query.format(header, key)).rows["id"].to_pylist() == [id]


def answer(cluster, query):
    return cluster.run(query, arguments=["--format", "csv"]).stdout.decode().splitlines()[1:]


ORDERS = """WITH t ("Id", "Amount", "Qty") AS (VALUES (1, 9, 1), (2, 1, 9), (3, 5, 4)),
    l (id, amount) AS (VALUES (1, 200), (2, 100)), c ("Id", "City") AS (VALUES (1, 'Leeds'), (3, 'York')),
    j AS (FROM t LEFT JOIN l ON t."Id" = l.id) """


@pytest.mark.parametrize(
    "query, expected",
    [
        ('SELECT "Qty" * 2 AS amount FROM t QUALIFY rank() OVER (ORDER BY @amount) = 1', ["2"]),
        ('SELECT "Qty" - 5 AS amount FROM t ORDER BY abs(@amount) LIMIT 1', ["-1"]),
        ('SELECT -"Amount" AS amount FROM t ORDER BY @amount + 0 LIMIT 1', ["-9"]),
        ('SELECT DISTINCT ON (@amount % 2) "Id" AS amount FROM t ORDER BY "Id"', ["1", "2"]),
        ('SELECT "Qty" AS amount FROM t GROUP BY 1 HAVING sum(@amount) > 5', ["9"]),
        ('SELECT count(*) AS amount FROM t GROUP BY "Amount" HAVING @amount = 1', ["1", "1", "1"]),
        ('SELECT "Qty" > 2 AS amount FROM t GROUP BY "Qty" > 2, @amount', ["false", "true"]),
        ("SELECT 'all' AS amount, count(*) AS n FROM t GROUP BY @amount", ["all,3"]),
        ('SELECT "Amount", @amount FROM j', ["1,100", "5,", "9,200"]),
        ("SELECT max(j.@amount) FROM j", ["200"]),
        ("SELECT count(*) FROM j WHERE EXISTS (SELECT 1 FROM range(1) WHERE @amount > 9)", ["2"]),
        ('SELECT "Qty" FROM (FROM j ORDER BY @amount LIMIT 1)', ["9"]),
        ('SELECT "Qty" FROM (FROM j UNION ALL FROM j ORDER BY @amount LIMIT 1)', ["9"]),
        ('SELECT * EXCLUDE (@id) FROM t JOIN l ON t."Id" = l.id', ["1,9,1,200", "2,1,9,100"]),
        ('SELECT * REPLACE (0 AS @id) FROM j WHERE "Qty" = 1', ["1,9,1,0,200"]),
        ('SELECT @id FROM (FROM t, l WHERE t."Id" = l.id)', ["1", "2"]),
        ("SELECT count(*) FROM j JOIN l USING (@id)", ["2"]),
        ('SELECT @id FROM (FROM (t JOIN l ON t."Id" = l.id))', ["1", "2"]),
        ('SELECT @id FROM (FROM t JOIN c USING ("Id") JOIN l ON l.id = c."Id")', ["1"]),
        ('SELECT @id FROM (SELECT j.* FROM j JOIN c ON c."Id" = j.@id)', ["1"]),
    ],
)
def test_a_name_with_two_meanings_is_refused_and_quotes_choose_one(cluster, query, expected):
    assert "is ambiguous" in cluster.run(ORDERS + query.replace("@", ""), code=2).stderr
    assert sorted(answer(cluster, ORDERS + re.sub(r"@(\w+)", r'"\1"', query))) == expected


@pytest.mark.parametrize("query", ["FROM j NATURAL JOIN l", "FROM j UNION BY NAME FROM l"])
def test_columns_are_not_matched_by_a_name_that_one_side_has_in_two_cases(cluster, query):
    assert "is ambiguous" in cluster.run(ORDERS + query, code=2).stderr


@pytest.mark.parametrize(
    "query, expected",
    [
        ('SELECT "Qty" > 2 AS amount, count(*) AS n FROM t GROUP BY 1 HAVING amount', ["true,2"]),
        ('SELECT "Qty" % 2 AS amount FROM t GROUP BY ALL ORDER BY amount IS NULL, -amount LIMIT 1', ["1"]),
        ('SELECT "Qty" > 2 AS amount, count(*) FROM t GROUP BY amount', ["false,1", "true,2"]),
        ('SELECT sum("Amount") AS amount FROM t GROUP BY "Id" HAVING amount > 5', ["9"]),
        ('SELECT -"Qty" AS amount FROM t ORDER BY amount LIMIT 1', ["-9"]),
        ('SELECT "amount" FROM j ORDER BY amount LIMIT 1', ["100"]),
        ("SELECT count(*) FROM l SEMI JOIN j ON true WHERE id = 1", ["1"]),
        ("SELECT count(*) FROM l WHERE EXISTS (FROM (SELECT {'id': 1} AS \"L\") WHERE l.id = 1)", ["2"]),
    ],
)
def test_a_name_that_can_have_only_one_meaning_needs_no_quotes(cluster, query, expected):
    assert sorted(answer(cluster, ORDERS + query)) == expected


def test_exclude_finds_the_column_of_the_table_that_it_names(tmp_path):
    query = "SELECT * EXCLUDE (t.amount, l.id) FROM t JOIN l ON t.id = l.id WHERE qty = 1"
    assert rows(alone(tmp_path, ORDERS + query)) == ["1,1,200"]


@pytest.mark.parametrize(
    "query, expected",
    [
        ("SELECT city FROM j JOIN c USING (Id) ORDER BY 1", ["Leeds", "York"]),
        ("SELECT qty FROM (FROM j ORDER BY Amount DESC NULLS LAST LIMIT 2) ORDER BY 1", ["1", "4"]),
        ("SELECT count(*) FROM (SELECT DISTINCT ON (Id) * FROM j WHERE qty > 1) WHERE Id > 0", ["2"]),
        ("SELECT sum(amount) FROM (SELECT *, -amount AS amount FROM t)", ["15"]),
        ("SELECT * EXCLUDE (Amount) FROM t JOIN l ON t.id = l.id WHERE qty = 1", ["1,1,1"]),
        ("SELECT * EXCLUDE (amount) FROM (SELECT *, -amount AS amount FROM t) WHERE id = 1", ["1,1,-9"]),
    ],
)
def test_a_later_column_in_lower_case_does_not_hide_one_with_a_capital(tmp_path, query, expected):
    control = ORDERS.replace('"Id"', "id").replace('"Amount"', "amount")
    assert [",".join(map(str, row)) for row in duckdb.sql(control + query).fetchall()] == expected
    done = alone(tmp_path, ORDERS + query)
    assert is_refused(done, "ambiguous") or rows(done) == expected, "it went by the later column"
