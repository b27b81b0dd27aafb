"""Data and queries of the campaigns: sales in shops, where one shop and one item are hot and some keys are NULL.

A query that has one answer is compared with DuckDB's. One that has many comes with the conditions that all of them meet.
"""

import duckdb

TABLES = """
CREATE EXTERNAL TABLE sales STORED AS PARQUET LOCATION '{url}/sales/';
CREATE EXTERNAL TABLE items (item BIGINT, maker VARCHAR, weight BIGINT) STORED AS CSV LOCATION '{url}/items/';
CREATE EXTERNAL TABLE refunds (id BIGINT, item BIGINT, cents BIGINT) STORED AS JSON LOCATION '{url}/refunds/';
"""

QUERIES = {
    "skewed_join": """
        SELECT s.id, i.item, i.maker, s.cents * i.weight AS cost FROM sales s FULL JOIN items i ON s.item = i.item""",
    "joins_then_rank": """
        SELECT *, rank() OVER (PARTITION BY maker ORDER BY total DESC) AS place FROM (
            SELECT maker, shop, sum(s.cents - coalesce(r.cents, 0)) AS total, count(r.id) AS refunded
            FROM sales s JOIN items i ON s.item = i.item LEFT JOIN refunds r ON s.id = r.id GROUP BY maker, shop)""",
    "semi_and_anti": """
        SELECT id, note FROM sales s WHERE item IN (SELECT item FROM refunds)
        AND NOT EXISTS (SELECT 1 FROM refunds r WHERE r.id = s.id)""",
    "windows": """
        SELECT id, dense_rank() OVER (PARTITION BY shop ORDER BY minute) AS tick,
            sum(cents) OVER (PARTITION BY shop ORDER BY minute, id ROWS BETWEEN 40 PRECEDING AND 3 FOLLOWING) AS near,
            lag(note, 2) OVER (PARTITION BY item ORDER BY id) AS earlier FROM sales""",
    "global_window": """
        SELECT id, sum(cents) OVER (ORDER BY minute) AS so_far, ntile(7) OVER (ORDER BY minute, id) AS seventh
        FROM sales""",
    "aggregates": """
        SELECT shop, count(*) AS n, count(DISTINCT item) AS kinds, count(DISTINCT note) AS notes, max(note) AS top,
            median(CAST(cents AS DOUBLE)) AS middle, sum(cents) AS total FROM sales GROUP BY shop""",
    "top": "SELECT id, cents, note FROM sales ORDER BY cents DESC, id LIMIT 9000",
    "random": """
        SELECT id, lot, count(*) OVER (PARTITION BY lot) AS n, row_number() OVER (PARTITION BY lot ORDER BY id) AS place
        FROM (SELECT id, CAST(floor(random() * random() * 30) AS BIGINT) AS lot
              FROM sales s LEFT JOIN items i ON s.item = i.item WHERE coalesce(i.weight, 1) > 0)""",
    "unordered_limit": """
        SELECT id, shop, count(*) OVER (PARTITION BY shop) AS n
        FROM (SELECT id, shop FROM sales s JOIN items i ON s.item = i.item LIMIT 12000)""",
    "tied_row_number": """
        SELECT id, shop, quantity, place, sum(id) OVER (PARTITION BY place % 13) AS total FROM (
            SELECT id, shop, quantity, row_number() OVER (PARTITION BY shop ORDER BY quantity) AS place FROM sales)""",
}

# For the queries with many answers: pairs of queries, over the answer `got`, that must give the same rows.
CONDITIONS = {
    "random": [
        ("SELECT id FROM got", "SELECT id FROM sales"),
        ("SELECT count(DISTINCT lot) > 20, min(lot), max(lot) < 30 FROM got", "SELECT true, 0, true"),
        (
            "SELECT id, n, place FROM got",
            "SELECT id, count(*) OVER (PARTITION BY lot), row_number() OVER (PARTITION BY lot ORDER BY id) FROM got",
        ),
    ],
    "unordered_limit": [
        ("SELECT count(*) FROM got", "SELECT 12000"),
        (
            "SELECT id, shop FROM got",
            "SELECT id, shop FROM sales JOIN items USING (item) WHERE id IN (SELECT id FROM got)",
        ),
        ("SELECT id, n FROM got", "SELECT id, count(*) OVER (PARTITION BY shop) FROM got"),
    ],
    "tied_row_number": [
        ("SELECT id, shop, quantity FROM got", "SELECT id, shop, quantity FROM sales"),
        (
            "SELECT shop, quantity, place FROM got",
            "SELECT shop, quantity, row_number() OVER (PARTITION BY shop ORDER BY quantity) FROM sales",
        ),
        ("SELECT id, total FROM got", "SELECT id, sum(id) OVER (PARTITION BY place % 13) FROM got"),
    ],
}


def generate(folder, seed):
    """Writes the files, and returns a database that has the same tables."""

    def draw(name, below):
        return f"CAST(hash(id, '{name}', {seed}) % {below} AS BIGINT)"

    db = duckdb.connect(config={"threads": 1})
    db.execute(f"""
        CREATE TABLE sales AS SELECT id,
            CASE WHEN {draw("a", 100)} < 45 THEN 7 WHEN {draw("a", 100)} < 96 THEN {draw("b", 90)} END AS shop,
            CASE WHEN {draw("c", 100)} < 35 THEN 3 WHEN {draw("c", 100)} < 95 THEN {draw("d", 3300)} END AS item,
            {draw("e", 4)} AS quantity, {draw("f", 50000)} - 900 AS cents, {draw("g", 6000)} AS minute,
            CASE WHEN {draw("h", 9)} > 0 THEN 'né ' || {draw("i", 8000)} END AS note
        FROM range(40000) t(id);
        CREATE TABLE items AS SELECT id + 2 AS item, 'm' || {draw("j", 25)} AS maker, 1 + {draw("k", 40)} AS weight
        FROM range(3000) t(id);
        CREATE TABLE refunds AS SELECT id, item, cents // 2 AS cents FROM sales WHERE {draw("l", 9)} = 0""")
    for table, ending, files in [("sales", "parquet", 16), ("items", "csv", 3), ("refunds", "json.gz", 4)]:
        (folder / table).mkdir(parents=True)
        for i in range(files):
            db.execute(f"COPY (FROM {table} WHERE rowid % {files} = {i}) TO '{folder / table}/{i}.{ending}'")
    return db


def breaches(db, name, rows):
    """How many rows keep these from being an answer to a query that has many."""
    with db.cursor() as cursor:
        cursor.register("got", rows)
        return sum(
            cursor.execute(f"SELECT count(*) FROM (({a}) EXCEPT ALL ({b}))").fetchone()[0]
            for pair in CONDITIONS[name]
            for a, b in (pair, reversed(pair))
        )
