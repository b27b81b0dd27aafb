"""A name without quotes finds the one column that differs from it only in case."""

import pytest
from answers import Tables
from deltalake import DeltaTable


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    tables = Tables(tmp_path_factory.mktemp("tables"))
    tables.add(
        "t",
        """SELECT i AS ID, ['Leeds', 'leeds', 'Porto'][i % 3 + 1] AS City, i * 7 % 23 AS Amount, [i, 1] AS Items,
        {'Name': 'n' || i, 'Tags': [{'Key': i}]} AS Buyer FROM range(12) r(i)""",
    )
    return tables.add("u", "SELECT i + 9 AS id, i AS amount, 'z' || i % 2 AS Zone FROM range(6) r(i)")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT amount, AMOUNT, t.aMount FROM t WHERE city = 'Leeds'",
        "SELECT city, sum(Amount) AS Amount FROM t GROUP BY City HAVING sum(amount) > 35 AND Amount < 60",
        'SELECT city, sum(amount) AS "Amount" FROM t GROUP BY ALL HAVING amount > 35',
        'SELECT count(*) AS "N" FROM t HAVING n > 0',
        "SELECT upper(City) AS City, count(*) FROM t GROUP BY City",
        "SELECT upper(t.City) AS City, count(*) FROM t GROUP BY City",
        "SELECT city, grouping(CITY), count(*) FROM t GROUP BY ROLLUP (City)",
        "SELECT -Amount AS Amount FROM t ORDER BY Amount LIMIT 3",
        "SELECT -Amount AS Amount FROM t ORDER BY Amount + 0 LIMIT 3",
        "SELECT sum(Amount) AS Amount FROM t GROUP BY city ORDER BY sum(Amount) LIMIT 1",
        "SELECT id FROM t ORDER BY amount LIMIT 3",
        "SELECT DISTINCT city FROM t ORDER BY CITY LIMIT 2",
        "SELECT DISTINCT ON (city) id FROM t ORDER BY city, amount",
        "SELECT id, sum(amount) OVER w FROM t WINDOW w AS (PARTITION BY city ORDER BY id)",
        "SELECT id FROM t QUALIFY row_number() OVER (PARTITION BY city ORDER BY amount) = 1",
        "SELECT * FROM t JOIN u USING (Id)",
        "SELECT id, zone, city FROM t FULL JOIN u USING (id) ORDER BY ID DESC LIMIT 5",
        "SELECT a.id, b.amount FROM t a LEFT JOIN t b ON a.id = b.amount",
        "SELECT * EXCLUDE (buyer, t.items) REPLACE (-amount AS amount) FROM t",
        "SELECT t.* EXCLUDE (ITEMS), zone FROM t JOIN u ON t.id = u.id",
        "SELECT buyer.name, t.BUYER.tags[1].key, (buyer).NAME || '' FROM t",
        "SELECT buyer.name, count(*) FROM t GROUP BY buyer.name",
        "SELECT name FROM (SELECT unnest(buyer) FROM t)",
        "SELECT id, item FROM t, unnest(items) AS x (item)",
        "SELECT id, amount FROM t UNION ALL SELECT id, amount + 99 FROM u ORDER BY amount LIMIT 4",
        "WITH a AS (SELECT city, amount FROM t) SELECT max(a.AMOUNT) FROM (FROM a) a GROUP BY CITY",
        'SELECT 1 FROM u WHERE id IN (SELECT Id FROM (SELECT amount AS "Id" FROM t))',
        "SELECT id, (SELECT max(amount) FROM t WHERE id < u.id) FROM u",
        "SELECT id FROM t WHERE EXISTS (FROM u WHERE u.id = t.id AND city = 'Leeds' AND buyer.name > 'n')",
    ],
)
def test_in_every_clause(cluster, tables, query):
    tables.check(cluster, query)


@pytest.mark.parametrize("header", ["city,amount", "City,Amount"])
def test_a_column_is_found_by_the_name_that_its_header_gives_it(cluster, tmp_path, header):
    (tmp_path / "t.csv").write_text(f"{header}\nLeeds,9\n")
    query = "SELECT City, sum(Amount) AS total FROM 't.csv' WHERE City = 'Leeds' GROUP BY 1"
    assert cluster.query(query, cwd=tmp_path).rows.to_pylist() == [{header[:4]: "Leeds", "total": 9}]


TWINS = '(SELECT 1 AS "Amount", 2 AS "AMOUNT")'


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        (f"SELECT Amount, AMOUNT FROM {TWINS}", [1, 2]),
        (f"SELECT Amount, t.AMOUNT FROM (SELECT *, 3 AS amount FROM {TWINS}) t", [3, 3]),
        ("""SELECT upper("City") AS city, count(*) FROM (VALUES ('a'), ('A')) t ("City") GROUP BY city""", ["A", 2]),
        ('SELECT ärger, ÄRGER FROM (SELECT 1 AS "Ärger")', [1, 1]),
        ('SELECT 1 AS "N" UNION ALL SELECT 2 ORDER BY -n LIMIT 1', [2]),
        ('CREATE VIEW v AS SELECT 1 AS "N"; SELECT n FROM v', [1]),
    ],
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
    assert "Ambiguous" in cluster.run(f"SELECT sum(Amount) FROM {tables}", code=2).stderr
    rows = cluster.query(f"SELECT u.Amount AS a, amount AS b FROM {tables}").rows
    assert rows.to_pylist() == [{"a": 10, "b": 100}]
