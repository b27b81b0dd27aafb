"""Ordinary queries that no standard suite has: a web log's texts and top tens, and an analyst's everyday forms."""

from pathlib import Path

from harness import connect

from .bench import Bench
from .queries import compare, print_suite

HITS = """SELECT i AS id, TIMESTAMP '2027-01-01' + to_milliseconds(i * 2592000000 // {rows}) AS seen,
    (pow(hash(i, 1) % 1000000 / 1e6, 3) * {rows} / 10)::BIGINT * 7919 AS visitor,
    concat_ws('.', hash(visitor) % 223, hash(visitor, 1) % 256, hash(visitor, 2) % 256, hash(visitor, 3) % 256) AS ip,
    (pow(hash(i, 2) % 1000000 / 1e6, 4) * 199999)::INT AS page,
    'https://' || ['www', 'shop', 'blog', 'help'][page % 4 + 1] || '.example.com/'
        || ['products', 'search', 'articles', 'cart', 'account'][page % 5 + 1] || '/'
        || md5(page::VARCHAR)[:8 + page % 20]
        || if(hash(i, 3) % 4 = 0, '?utm_source=mail' || hash(i, 4) % 50 || '&ref=' || hash(i, 5) % 1000, '')
        AS url,
    if(hash(i, 6) % 3 = 0, '', 'https://www.site' || (pow(hash(i, 7) % 1000 / 1e3, 3) * 5000)::INT
        || '.org/' || hash(i, 8) % 300) AS referrer,
    if(hash(i, 9) % 8 = 0, 'how to '
        || md5((pow(hash(i, 10) % 100000 / 1e5, 2) * 300000)::INT::VARCHAR)[:12], '') AS phrase,
    'Mozilla/5.0 (' || ['Windows NT 10.0', 'Macintosh', 'iPhone', 'Linux; Android 14', 'compatible; Bot']
        [visitor % 5 + 1] || ') AppleWebKit/537.36 Chrome/' || 90 + hash(visitor, 4) % 40 || '.0' AS agent,
    'C' || (pow(hash(visitor, 5) % 1000 / 1e3, 3) * 150)::INT AS country,
    [200, 200, 200, 200, 200, 200, 304, 301, 404, 500][(hash(i, 11) % 10)::INT + 1] AS status,
    (hash(i, 12) % 200000)::INT AS bytes, hash(i, 13) % 300000 / 100 AS ms
    FROM range({rows}) r(i)"""
PAGES = """SELECT i::INT AS page, if(i = 0, NULL, i // 3)::INT AS parent, 'topic ' || hash(i) % 40 AS topic,
    (hash(i, 1) % 20000 / 100)::DECIMAL(9, 2) AS price FROM range(200000) r(i)"""


def top_ten(key: str, measure: str = "count(*)", where: str = "true") -> str:
    return f"SELECT {key} AS k, {measure} AS n FROM hits WHERE {where} GROUP BY 1 ORDER BY n DESC, k LIMIT 10"


WEB_LOGS = {
    "not empty": "SELECT count(*) FROM hits WHERE phrase <> ''",
    "LIKE": "SELECT count(*) FROM hits WHERE url LIKE '%cart/a%'",
    "ILIKE": "SELECT count(*) FROM hits WHERE url ILIKE '%CART/a%' AND agent NOT ILIKE '%bot%'",
    "regexp_matches": "SELECT count(*) FROM hits WHERE regexp_matches(url, '/(cart|account)/[0-9]+[a-f]')",
    "top URLs": top_ten("url"),
    "top addresses": top_ten("ip", "sum(bytes)"),
    "top phrases": top_ten("phrase", where="phrase <> ''"),
    "top phrases by visitors": top_ten("phrase", "count(DISTINCT visitor)", "phrase <> ''"),
    "top countries by visitors": top_ten("country", "count(DISTINCT visitor)"),
    "top sections": top_ten("split_part(url, '/', 4)"),
    "top paths": top_ten("lower(split_part(url, '?', 1))", where="status = 404"),
    "top sources": top_ten("regexp_extract(url, 'utm_source=([^&]+)', 1)"),
    "top referrers": top_ten(r"regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '\1')", "sum(length(url))"),
    "top browsers": top_ten("regexp_extract(agent, 'Chrome/([0-9]+)', 1)"),
    "different URLs": "SELECT count(DISTINCT url), count(DISTINCT ip) FROM hits",
    "slowest hits": "SELECT * FROM hits ORDER BY ms DESC, id LIMIT 10",
    "latest errors": "SELECT * FROM hits WHERE status = 500 ORDER BY seen DESC, id LIMIT 10",
    "first phrases": "SELECT phrase FROM hits WHERE phrase <> '' ORDER BY phrase LIMIT 10",
    "errors by hour": """SELECT date_trunc('hour', seen) AS h, count(*), count(*) FILTER (WHERE status >= 500), avg(ms)
        FROM hits GROUP BY 1""",
    "least URL": "SELECT country, min(url), max(referrer), avg(length(url)) FROM hits GROUP BY 1",
}

EVERYDAY = {
    "counting recursion": """WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 100)
        SELECT sum(n) FROM r""",
    "calendar by recursion": """WITH RECURSIVE days(d) AS (SELECT DATE '2027-01-01' UNION ALL SELECT d + 1 FROM days
        WHERE d < DATE '2027-03-31') SELECT d, coalesce(n, 0) FROM days
        LEFT JOIN (SELECT seen::DATE AS d, count(*) AS n FROM hits GROUP BY 1) USING (d)""",
    "descendants": """WITH RECURSIVE tree(page, depth) AS (SELECT page, 0 FROM pages WHERE parent IS NULL UNION ALL
        SELECT p.page, depth + 1 FROM pages p JOIN tree ON p.parent = tree.page)
        SELECT depth, count(*) FROM tree GROUP BY 1""",
    "ancestors": """WITH RECURSIVE up(page, parent) AS (SELECT page, parent FROM pages WHERE page = 199999 UNION
        SELECT p.page, p.parent FROM pages p JOIN up ON p.page = up.parent) SELECT * FROM up""",
    "sessions": """SELECT sum(if(gap IS NULL OR gap > INTERVAL 30 MINUTE, 1, 0))
        FROM (SELECT seen - lag(seen) OVER (PARTITION BY visitor ORDER BY seen) AS gap FROM hits)""",
    "retention": """WITH firsts AS (SELECT visitor, min(seen::DATE) AS began FROM hits GROUP BY 1)
        SELECT began, seen::DATE, count(DISTINCT visitor) FROM hits JOIN firsts USING (visitor) GROUP BY 1, 2""",
    "latest of each": """SELECT count(*), sum(bytes) FROM (SELECT bytes FROM hits
        QUALIFY row_number() OVER (PARTITION BY visitor ORDER BY id DESC) = 1)""",
    "share of the total": "SELECT max(share) FROM (SELECT bytes * 1e6 / sum(bytes) OVER () AS share FROM hits)",
    "above its group's mean": """SELECT count(*) FROM (SELECT bytes, avg(bytes) OVER (PARTITION BY country) AS mean
        FROM hits) WHERE bytes > mean""",
    "percentiles": "SELECT status, median(ms), quantile_cont(ms, 0.99) FROM hits GROUP BY 1",
    "daily report": """SELECT seen::DATE, count(*), count(DISTINCT visitor), count(DISTINCT page), sum(bytes), avg(ms)
        FROM hits GROUP BY 1""",
    "profile": "SELECT count(*), min(seen), max(seen), avg(bytes), stddev(ms), avg(status) FROM hits",
    "count": "SELECT count(*) FROM hits",
    "one row": "SELECT * FROM hits WHERE id = 123456",
    "histogram": "SELECT floor(ms / 100) AS bucket, count(*) FROM hits GROUP BY 1",
    "cube": "SELECT country, status, agent, count(*) FROM hits GROUP BY CUBE (country, status, agent)",
    "revenue by topic": """SELECT topic, strftime(seen, '%Y-%m-%d'), sum(price) FROM hits JOIN pages USING (page)
        GROUP BY 1, 2""",
    "weekday and hour": "SELECT dayofweek(seen), extract(hour FROM seen), count(*) FROM hits GROUP BY 1, 2",
    "landing pages": "SELECT count(DISTINCT p) FROM (SELECT arg_min(page, id) AS p FROM hits GROUP BY visitor)",
    "never failed": """SELECT count(*) FROM pages p
        WHERE NOT EXISTS (SELECT 1 FROM hits h WHERE h.page = p.page AND status = 500)""",
    "either key": """SELECT count(*) FROM pages a JOIN pages b ON a.page = b.page OR a.parent = b.page
        WHERE a.page < 2000""",
}


def web_log(bench: Bench) -> Path:
    rows = bench.scans // 5

    def make(folder: Path) -> None:
        db = connect(bench.cores)
        for table, query in {"hits": HITS.format(rows=rows), "pages": PAGES}.items():
            db.execute(f"COPY ({query}) TO '{folder}/{table}' (FORMAT parquet, FILE_SIZE_BYTES '256MB')")

    return Path(bench.kept(f"web-log-{rows}", make))


def web_logs(bench: Bench) -> None:
    """Texts, patterns and top tens, over a line for every five scans. In total: at most 1.25 x DuckDB."""
    print_suite(compare(bench, [web_log(bench)], WEB_LOGS, ["DuckDB"]))


def everyday(bench: Bench) -> None:
    """Recursions, windows and reports over the same log. Each: at most 3 x DuckDB, plus 50 ms."""
    print_suite(compare(bench, [web_log(bench)], EVERYDAY, ["DuckDB"]))
