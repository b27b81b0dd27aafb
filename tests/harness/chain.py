"""A job of many shuffles in a row: how delay spreads while parcels are handed from container to container."""

from pathlib import Path

import pyarrow as pa

from .reference import connect

HOPS = 6
TABLES = ["handovers", "holdups"]
HOP = """hop{next} AS (
    SELECT receiver AS container, CAST(sum(delay * parcels) % 999983 AS BIGINT) AS delay
    FROM handovers JOIN hop{last} ON sender = container GROUP BY receiver
)"""
QUERY = f"""
WITH hop0 AS (SELECT container, CAST(sum(minutes) AS BIGINT) AS delay FROM holdups GROUP BY container),
{", ".join(HOP.format(last=hop, next=hop + 1) for hop in range(HOPS))}
SELECT container % 100 AS yard, count(*) AS containers, CAST(sum(delay) AS BIGINT) AS delay
FROM hop{HOPS} GROUP BY container % 100
"""
SCRIPT = (
    "".join(f"CREATE EXTERNAL TABLE {table} STORED AS PARQUET LOCATION '${{input}}/{table}/';\n" for table in TABLES)
    + f"COPY ({QUERY}) TO '${{output}}' STORED AS DELTA;"
)


def generate(folder: Path, rows: int) -> None:
    """Container 0 receives a fifth of the handovers, and container 1 sends a tenth."""
    connect(threads=1).execute(f"""
        CREATE MACRO draw(i, salt, n) AS (hash(i, salt, 1) % n::UBIGINT)::BIGINT;
        CREATE MACRO container(i, salt) AS 2 + draw(hash(i + salt * {rows}), salt, {rows // 4});
        COPY (
            SELECT if(i % 10 = 0, 1, container(i, 1)) AS sender, if(i % 5 = 1, 0, container(i, 2)) AS receiver,
                (1 + draw(i, 3, 7))::INT AS parcels
            FROM range({rows}) t (i)
        ) TO '{folder}/handovers' (FORMAT parquet, FILE_SIZE_BYTES '12MB');
        COPY (
            SELECT container(i, 4) AS container, draw(i, 5, 3000)::INT AS minutes FROM range({rows // 2}) t (i)
        ) TO '{folder}/holdups' (FORMAT parquet, FILE_SIZE_BYTES '12MB');
    """)


def answer(folder: Path) -> pa.Table:
    db = connect()
    for table in TABLES:
        db.execute(f"CREATE VIEW {table} AS FROM '{folder}/{table}/*.parquet'")
    return db.sql(QUERY).to_arrow_table()
