"""Small tables and statements that the tests of several subjects start from."""

import duckdb

WAREHOUSE = ["--warehouse", "warehouse"]
TABLE = "'s3://lake/t'"
TWO_ROWS = "CREATE TABLE t AS FROM (VALUES (1, 10), (2, 20)) AS v (id, n)"
PLAIN_AMOUNTS = "id,amount\n1,9.50\n2,1250.50\n3,100.00\n"
GROUPED_AMOUNTS = 'id,amount\n1,9.50\n2,"1,250.50"\n3,100.00\n'


def write_to(query, table=TABLE, mode="append"):
    return f"COPY ({query}) TO {table} STORED AS DELTA OPTIONS (mode '{mode}')"


def work(folder, tasks, rows, query="SELECT s FROM t WHERE md5(repeat(s, 3000)) = 'x'"):
    """With `task_bytes=1`, so many tasks, which take about a second for each 3,000 rows."""
    folder.mkdir(parents=True)
    duckdb.sql(f"COPY (SELECT 'x' || md5(i::text) s FROM range({rows}) r(i)) TO '{folder}/0.csv.gz'")
    for task in range(1, tasks):
        (folder / f"{task}.csv.gz").write_bytes((folder / "0.csv.gz").read_bytes())
    return f"CREATE EXTERNAL TABLE t STORED AS CSV LOCATION '{folder}'; {query}"


def write_hashes(folder, columns):
    """Each column takes 9 MiB in a shuffle."""
    folder.mkdir()
    hashes = ", ".join(f"md5((i * {columns} + {number})::TEXT) AS c{number}" for number in range(columns))
    for start in range(0, 300_000, 25_000):
        duckdb.sql(
            f"COPY (SELECT i AS id, {hashes} FROM range({start}, {start + 25_000}) r(i)) TO '{folder}/{start}.parquet'"
        )
