"""Queries that hold or make far more than a task's memory, on one small worker."""

import time
from functools import partial

import pyarrow as pa
import pyarrow.parquet as pq
from harness import Cluster, assert_same_rows, connect

from .bench import peak_mib, print_peaks, stopwatch

MEMORY_MIB = 256


def each(pattern, count, between=", "):
    return between.join(pattern.replace("#", str(number)) for number in range(count))


# Each table's rows, and how they are written. DuckDB would put a thousand wide values in one page.
ROW_AT_A_TIME = {"write_batch_size": 1, "use_dictionary": False}
TABLES = {
    "narrow": ("range AS id, range * 7919 % 1000 AS g, 's' || hash(range) % 1000000 AS s FROM range(8000000)", {}),
    "wide": ("range AS id, range % 50 AS g, repeat(md5(range || ''), 32768) AS s FROM range(600)", ROW_AT_A_TIME),
    "tall": (each("(hash(range, #) >> 2)::BIGINT AS c#", 8) + " FROM range(6000000)", {"row_group_size": 10**7}),
    "broad": (each("(hash(range, #) >> 44)::BIGINT AS c#", 400) + " FROM range(150000)", {}),
    "spike": (
        "range AS id, (range = 20000)::INT AS g, repeat('z', IF(range = 20000, 200000, 1)) AS s FROM range(30000)",
        ROW_AT_A_TIME,
    ),
    "uneven": ("repeat(md5(range || ''), IF(range // 2000 = 200, 8192, 0)) AS s FROM range(1000000)", ROW_AT_A_TIME),
}
WORDS = "SELECT repeat(md5(range % 4 || ''), 3200) AS s FROM range(8000)"

QUERIES = {
    "lists of medium groups": "SELECT sum(a[1]) FROM (SELECT array_agg(id ORDER BY id) AS a FROM narrow GROUP BY g)",
    "strings of medium groups": """
        SELECT max(md5(a)) FROM (SELECT string_agg(s, ',' ORDER BY id) AS a FROM narrow GROUP BY g)""",
    "count(DISTINCT)": "SELECT g, count(DISTINCT s), count(DISTINCT id) FROM narrow GROUP BY g",
    "twenty windows": f"""
        SELECT {each("max(a#)", 20)}
        FROM (SELECT {each("sum(g) OVER (ORDER BY id ROWS # PRECEDING) AS a#", 20)} FROM narrow WHERE id < 3000000)""",
    "a join that repeats wide rows": """
        SELECT sum(length(w.s || n.s)) FROM wide w JOIN narrow n ON w.g = n.g WHERE w.id < 4 AND n.id < 500000""",
    "a cross join of wide rows": """
        SELECT max(length(a.s || b.s)) FROM wide a, narrow b WHERE a.id < 4 AND b.id < 400""",
    "widened keys": "SELECT count(DISTINCT repeat(s, 5000)) FROM narrow WHERE id < 20000",
    "wide keys": "SELECT count(*) FROM wide a JOIN wide b ON a.s = b.s",
    "the first wide rows": "SELECT id FROM wide ORDER BY s LIMIT 3",
    "wide rows after an OFFSET": "SELECT id FROM wide ORDER BY s LIMIT 3 OFFSET 500",
    "a dictionary of long words": "SELECT max(md5(s)) FROM words",
    "a window that repeats a wide value": """
        SELECT sum(strpos(a, 'z') + strpos(b, 'zz'))
        FROM (SELECT max(s) OVER (ORDER BY id) AS a, nth_value(s, 20001) OVER (ORDER BY id) AS b FROM spike)""",
    "string_agg over a partition": """
        SELECT sum(length(a)) FROM (SELECT string_agg(s, ',') OVER () AS a FROM spike WHERE id > 19000)""",
    "a join that meets a wide row late": """
        SELECT sum(length(w.s || n.s)) FROM spike w JOIN narrow n ON w.g = n.id % 2 + 1 WHERE n.id < 10000""",
    "a wide row, unnested": """
        SELECT sum(length(s || n)) FROM (SELECT s, unnest(range(g * 5000)) AS n FROM spike)""",
    "a wide constant": """
        SELECT sum(length(CASE WHEN id > 20000 THEN repeat('x', 100000) ELSE s END)) FROM spike""",
    "wide rows among narrow ones": "SELECT max(md5(s)) FROM uneven",
    "one huge row group": f"SELECT {each('max(c#)', 8)} FROM tall",
    "400 columns": f"SELECT {each('max(c#)', 400)} FROM broad",
}


def make_tables(folder):
    db = connect()
    for name, (rows, how) in TABLES.items():
        pq.write_table(pa.table(db.sql(f"SELECT {rows}")), folder / f"{name}.parquet", compression="zstd", **how)
    db.execute(f"COPY ({WORDS}) TO '{folder}/words.parquet' (STRING_DICTIONARY_PAGE_SIZE_LIMIT 10000000)")


def overruns(bench):
    """One worker with `--memory 256MiB`, and its peak resident memory under queries that are hard on it."""
    folder, db = bench.kept("overruns", make_tables), connect()
    views = "".join(f"CREATE VIEW {file.stem} AS SELECT * FROM '{file}';" for file in folder.iterdir())
    db.execute(views)

    def run(query):
        with bench.scratch() as scratch, Cluster(scratch, workers=1, memory=f"{MEMORY_MIB}MiB") as cluster:
            worker, peak = cluster.workers["w1"].process, 0
            with stopwatch() as figures:
                job = cluster.submit(views + query)
                # A process that is killed takes its high-water mark with it.
                while job.client.running:
                    peak = max(peak, worker.resident_bytes() / 2**20)
                    time.sleep(0.002)
                result = job.wait(patience_s=None)
            assert_same_rows(db.sql(query), result.rows)
            overruns = sum(stop["cause"].startswith("overran") for stop in result.events.of("task_stopped"))
            return {"wall": figures["wall"], "peak": max(peak, peak_mib(worker)), "overruns": overruns}

    runs = bench.take_turns({name: partial(run, QUERIES[name]) for name in bench.chosen(QUERIES)})
    print_peaks("Query", runs, MEMORY_MIB)
