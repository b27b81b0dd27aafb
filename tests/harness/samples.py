"""Small tables and statements that the tests of several subjects start from."""

import duckdb

WAREHOUSE = ["--warehouse", "warehouse"]
TABLE = "'s3://lake/t'"
TWO_ROWS = "CREATE TABLE t AS FROM (VALUES (1, 10), (2, 20)) AS v (id, n)"
PLAIN_AMOUNTS = "id,amount\n1,9.50\n2,1250.50\n3,100.00\n"
GROUPED_AMOUNTS = 'id,amount\n1,9.50\n2,"1,250.50"\n3,100.00\n'


def write_to(query, table=TABLE, mode="append"):
    return f"COPY ({query}) TO {table} STORED AS DELTA OPTIONS (mode '{mode}')"


def write_hashes(folder, columns):
    """Each column takes 9 MiB in a shuffle."""
    folder.mkdir()
    hashes = ", ".join(f"md5((i * {columns} + {number})::TEXT) AS c{number}" for number in range(columns))
    for start in range(0, 300_000, 25_000):
        duckdb.sql(
            f"COPY (SELECT i AS id, {hashes} FROM range({start}, {start + 25_000}) r(i)) TO '{folder}/{start}.parquet'"
        )
