"""Inferred text that looks like numbers, dates or times never goes by the alphabet where that would mislead.

Each case gives the values of a column `v`, whose rows are numbered in `n` from 1.
"""

import json
import re
from datetime import date, datetime
from itertools import product
from urllib.parse import quote

import pytest
from deltalake import DeltaTable

PLACES = ["csv", "json", "folders", "field", "item", "late csv", "late item"]
REFUSED = "refused"


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def table_of(folder, place, values):
    """Writes the values, and returns the start of a script in which they are the table `t`."""
    rows, is_late, place = list(enumerate(values, 1)), place.startswith("late"), place.removeprefix("late ")
    rows = [(0, None)] * 150_000 * is_late + rows
    if place == "csv":
        write(folder / "t/a.csv", "n,v,pad\n" + "".join(f'{n},"{v}",\n' if v else f"{n},,padding\n" for n, v in rows))
    elif place == "folders":
        for n, v in rows:
            write(folder / f"t/v={quote(v, safe=' :')}/{n}.csv", f"n\n{n}\n")
    else:
        nest = {"json": lambda v: v, "field": lambda v: {"w": v}, "item": lambda v: [v] if v else []}[place]
        write(folder / "t/a.json", "".join(json.dumps({"n": n, "v": nest(v)}) + "\n" for n, v in rows))
    value = {"field": "v.w", "item": "v[1]"}.get(place, "v")
    return f"CREATE VIEW t AS SELECT n, {value} AS v FROM 't/' WHERE n > 0;"


@pytest.fixture
def ask(cluster, tmp_path):
    """Gives a script's first column, or its error."""

    def run(script):
        result = cluster.run(script, cwd=tmp_path, code=None)
        if result.code:
            return result.stderr
        return result.rows.column(0).to_pylist() if result.stdout else None

    return run


def is_refusal(answer):
    return isinstance(answer, str) and re.search(r"\bv(\S*|, .*\)) (is|was) inferred as text", answer)


# In the order of their values, which is not the alphabet's. The last is not the greatest text.
ASCENDING = [
    ["\uff19", "\uff11\uff10\uff0e\uff15"],
    ["\u0669", "\u0661\u0660"],
    ["-0:15", "-0:05", "0:10"],
    ["80.25", "1,250.50"],
    ["9,50", "100,25"],
    ["9,5", "1.250,5"],
    ["9", "1 250"],
    ["9", "1'250.5"],
    ["9", "1,25,000"],
    ["$9.50", "$100.25"],
    ["9,50 €", "100,25 €"],
    ["9%", "10%"],
    ["(9.50)", "(1.25)"],
    ["-3", "+9", "+10"],
    ["\u20132.5", "\u20131.5", "0.5"],
    ["25/01/2027", "03/02/2027"],
    ["12/25/2026", "01/03/2027"],
    ["25.01.2027", "3.2.2027"],
    ["25.01.27", "03.02.27"],
    ["25-Jan-27", "03-Feb-27"],
    ["25-Jan-2027", "03-Feb-2027"],
    ["January 25, 2027", "February 3, 2027"],
    ["Jan 2027", "Feb 2027"],
    ["12/2026", "01/2027"],
    ["25 janv. 2027", "3 févr. 2027"],
    ["1/25/2027 9:30 PM", "1/25/2027 10:30 PM"],
    ["Mon, 25 Jan 2027 10:00:00 GMT", "Fri, 05 Feb 2027 10:00:00 GMT"],
    ["Mon Jan 25 10:00:00 2027", "Fri Feb  5 10:00:00 2027"],
    ["25/Jan/2027:10:00:00 +0100", "05/Feb/2027:10:00:00 +0100"],
    ["9:30", "10:00"],
    ["11:30 AM", "1:00 PM", "10:15 PM"],
    ["99:00:00", "100:00:00"],
]


@pytest.mark.parametrize("values", ASCENDING, ids=str)
def test_no_spelling_goes_by_the_alphabet(ask, tmp_path, values):
    table = table_of(tmp_path, "csv", values)
    for query, right in [
        ("SELECT v FROM t ORDER BY v", values),
        ("SELECT max(v) FROM t", values[-1:]),
        (f"SELECT v FROM t WHERE v >= '{values[-1].replace(chr(39), chr(39) * 2)}'", values[-1:]),
    ]:
        answer = ask(table + query)
        assert answer == right or is_refusal(answer), query


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("values", [["9,5", "100,25"], ["25/01/2027", "03/02/2027"], ["9:30", "10:00"]], ids=str)
def test_no_place_goes_by_the_alphabet(ask, tmp_path, place, values):
    table = table_of(tmp_path, place, values)
    for query in ["SELECT max(v) FROM t", "SELECT v FROM t ORDER BY v DESC LIMIT 1"]:
        answer = ask(table + query)
        assert answer == values[-1:] or is_refusal(answer), query


# Each is refused for 9,5 and 100,25 and 9,50, and has this answer for 2,5 and 4,25 and 3,5.
USES = [
    ("SELECT n FROM t ORDER BY v", [1, 3, 2]),
    ("SELECT n FROM t ORDER BY n > 0, v DESC LIMIT 1", [2]),
    ("SELECT n FROM t ORDER BY v LIMIT 1", [1]),
    ("SELECT n FROM t WHERE n > 0 ORDER BY v DESC, n LIMIT 1 OFFSET 1", [3]),
    ("SELECT n FROM t WHERE v > '4'", [2]),
    ("SELECT n FROM t WHERE NOT '4' >= v", [2]),
    ("SELECT n FROM t WHERE v BETWEEN '3' AND '4' OR v BETWEEN '1' AND '2'", [3]),
    ("SELECT n FROM t WHERE v = '9,5' OR v = '2,5'", [1]),
    ("SELECT count(*) FROM t WHERE v <> '9,5'", [3]),
    ("SELECT count(*) FROM t WHERE v IS DISTINCT FROM '9,5'", [3]),
    ("SELECT n FROM t WHERE v IN ('9.5', '2,5', '7', '8', 'NA')", [1]),
    ("SELECT n FROM t WHERE v = ANY (['9,5', '2,5'])", [1]),
    ("SELECT n FROM t WHERE (v, n) = ('9,5', 3) OR (v, n) IN (('2,5', 1))", [1]),
    ("SELECT sum(CASE v WHEN '9,5' THEN 1 WHEN '2,5' THEN 5 END) FROM t", [5]),
    ("SELECT count(nullif(v, '9,5')) FROM t", [3]),
    ("SELECT count(*) FILTER (WHERE v > '4') FROM t", [1]),
    ("SELECT count(*) FROM t GROUP BY ROLLUP (v > '4', CASE v WHEN '9,5' THEN 1 END) ORDER BY 1", [1, 1, 2, 2, 3]),
    ("SELECT min(v) FROM t", ["2,5"]),
    ("SELECT max(DISTINCT v) FROM t GROUP BY ROLLUP (n > 0)", ["4,25"] * 2),
    ("SELECT count(*) FROM t HAVING max(v) LIKE '4%'", [3]),
    ("SELECT max(coalesce(trim(v), '0')) FROM t", ["4,25"]),
    ("SELECT max(CASE WHEN n < 3 THEN v END) FROM t", ["4,25"]),
    ("SELECT greatest(v, '3') FROM t WHERE n = 2", ["4,25"]),
    ("SELECT max_by(n, v) FROM t", [2]),
    ("SELECT array_agg(n ORDER BY v) FROM t", [[1, 3, 2]]),
    ("SELECT array_agg(n) FROM (FROM t ORDER BY v)", [[1, 3, 2]]),
    ("SELECT string_agg(DISTINCT v, ' ' ORDER BY v) FROM t", ["2,5 3,5 4,25"]),
    ("SELECT percentile_disc(1) WITHIN GROUP (ORDER BY v) FROM t", ["4,25"]),
    ("SELECT array_sort(array_agg(v)) FROM t", [["2,5", "3,5", "4,25"]]),
    ("SELECT array_max(array_agg(v)) FROM t", ["4,25"]),
    ("SELECT max(w) FROM (SELECT unnest([v]) AS w FROM t)", ["4,25"]),
    ("SELECT max(s.w) FROM (SELECT {'w': v} AS s FROM t)", ["4,25"]),
    ("SELECT n FROM t ORDER BY {'w': v}", [1, 3, 2]),
    ("SELECT rank() OVER (ORDER BY v) FROM t ORDER BY n", [1, 3, 2]),
    ("SELECT max(v) OVER (ORDER BY n) FROM t ORDER BY n", ["2,5", "4,25", "4,25"]),
    ("SELECT n FROM t QUALIFY v < lag(v) OVER (ORDER BY n)", [3]),
    ("SELECT DISTINCT ON (n > 0) n FROM t ORDER BY n > 0, v DESC", [2]),
    ("SELECT DISTINCT v FROM t ORDER BY 1", ["2,5", "3,5", "4,25"]),
    ("SELECT sum(n) FROM t GROUP BY v ORDER BY v", [1, 3, 2]),
    ("SELECT count(*) FROM t GROUP BY v", [1, 1, 1]),
    ("SELECT count(*) FROM t GROUP BY ROLLUP (v, trim(v)) ORDER BY 1", [1] * 6 + [3]),
    ("SELECT count(*) FROM (SELECT DISTINCT v, n > 0 FROM t)", [3]),
    ("SELECT count(*) FROM (SELECT v FROM t UNION SELECT v FROM t)", [3]),
    ("SELECT count(DISTINCT v) FROM t", [3]),
    ("SELECT max(replace(replace(v, '.', ''), ',', '.')) FROM t", ["4.25"]),
    ("SELECT count(*) FROM t a JOIN t b USING (v)", [3]),
    ("SELECT count(*) FROM t a, t b WHERE a.v = b.v", [3]),
    ("SELECT count(*) FROM t a FULL JOIN t b ON a.v = b.v", [3]),
    ("SELECT sum(a.n) FROM t a JOIN t b ON a.v < b.v", [5]),
    ("SELECT n FROM t JOIN (VALUES ('9.5'), ('2,5')) u (w) ON v = w", [1]),
    ("SELECT n FROM t WHERE v IN (SELECT v FROM t WHERE n = 1)", [1]),
    ("SELECT n FROM t WHERE v NOT IN (SELECT v FROM t WHERE n < 3)", [3]),
    ("SELECT n FROM t WHERE (v, 1) IN (SELECT v, n FROM t)", [1]),
    ("SELECT n FROM t WHERE v >= ALL (SELECT v FROM t)", [2]),
    ("SELECT n FROM t a WHERE NOT EXISTS (FROM t b WHERE b.v > a.v)", [2]),
    ("SELECT (SELECT count(*) FROM t b WHERE b.v = a.v) FROM t a", [1, 1, 1]),
    ("SELECT (SELECT b.n FROM t b WHERE b.n <= a.n ORDER BY v DESC LIMIT 1) FROM t a ORDER BY n", [1, 2, 2]),
    ("SELECT (SELECT v FROM t WHERE n = 2) > '3'", [True]),
    ("SELECT v FROM t WHERE n = 1 EXCEPT SELECT v FROM t WHERE n = 3", ["2,5"]),
    ("SELECT v FROM t WHERE n < 3 INTERSECT ALL SELECT v FROM t WHERE n > 1", ["4,25"]),
    ("SELECT max(w) FROM (SELECT '0' AS w UNION SELECT v FROM t)", ["4,25"]),
    ("WITH w AS (SELECT v AS x FROM t LIMIT 9) SELECT max(x) FROM (FROM w UNION ALL FROM w)", ["4,25"]),
    (
        "WITH RECURSIVE r AS (FROM t UNION ALL SELECT n + 9, v FROM r WHERE n < 9 AND v > '4') SELECT sum(n) FROM r",
        [17],
    ),
]


@pytest.mark.parametrize("place", ["csv", "folders"])
@pytest.mark.parametrize("query, right", USES, ids=[query for query, _ in USES])
def test_a_use_is_refused_only_where_the_alphabet_would_mislead(ask, tmp_path, place, query, right):
    assert ask(table_of(tmp_path, place, ["2,5", "4,25", "3,5"]) + query) == right
    (tmp_path / "t").rename(tmp_path / "sound")
    answer = ask(table_of(tmp_path, place, ["9,5", "100,25", "9,50"]) + query)
    assert is_refusal(answer), answer


MUST_NOT_BE_WRONG = [
    ("csv", ["9", "#N/A", "100"], "SELECT max(v), count(v) FROM t", REFUSED),
    ("csv", ["9", "#N/A", "100"], "SELECT count(v) FROM t", REFUSED),
    ("csv", ["10", "NA", "20"], "SELECT max(v) FROM t", REFUSED),
    ("csv", ["10", "-", "20"], "SELECT n FROM t ORDER BY v", REFUSED),
    ("csv", ["10", "NA", "20"], "SELECT n FROM t ORDER BY v DESC NULLS LAST", REFUSED),
    ("csv", ["10", "NA", "20"], "SELECT n FROM t WHERE v IS NULL", REFUSED),
    ("csv", ["10", "NA", "20"], "SELECT n FROM t WHERE NOT v < '15'", REFUSED),
    ("csv", ["9", "NA", "100"], "SELECT max(nullif(v, 'NA')) FROM t", REFUSED),
    ("csv", ["9", "NA", "100"], "SELECT n FROM t WHERE v <> 'NA' ORDER BY v", REFUSED),
    ("csv", ["9", "pending", "100"], "SELECT min(v) FROM t", REFUSED),
    ("csv", ["2027-01-25", "NA", "2026-12-30"], "SELECT sum(n) FROM t WHERE v >= '2027-01-01'", REFUSED),
    ("csv", ["25/01/2027", "03/02/2027"], "SELECT v::VARCHAR FROM t WHERE v >= '2027-02-01'", ["03/02/2027"]),
    ("csv", ["25/01/2027", "03/02/2027"], "SELECT n FROM t WHERE v >= '2027-02'", REFUSED),
    ("csv", ["03/01/2027"], "SELECT n FROM t WHERE v = '2027-01-03'", REFUSED),
    ("csv", ["03/01/2027"], "SELECT n FROM t WHERE v = '2027-03-01'", REFUSED),
    ("csv", ["03/01/2027"], "SELECT n FROM t WHERE v = '3/1/2027'", REFUSED),
    ("csv", ["03/01/2027"], "SELECT v FROM t EXCEPT SELECT DATE '2027-01-03' + n - 1 FROM t", REFUSED),
    ("csv", ["01/02/2027", "02/01/2027"], "SELECT n FROM t ORDER BY v", REFUSED),
    ("csv", ["1,250", "2"], "SELECT max(v) FROM t", REFUSED),
    ("json", [9, "10", 100], "SELECT max(v) FROM t", REFUSED),
    ("json", ["9", "10", "100"], "SELECT max(v) FROM t", REFUSED),
    ("folders", ["9.0", "10.0"], "SELECT n FROM t ORDER BY v", REFUSED),
    ("folders", ["9.0", "10.0"], "SELECT n FROM t WHERE v = '9'", REFUSED),
    ("folders", ["25-01-2027"], "SELECT n FROM t WHERE v = '2027-01-25'", [1]),
    ("late csv", ["9", "10"], "SELECT max(v)::INT FROM t", REFUSED),
    ("late json", [9, 10], "SELECT max(v)::INT FROM t", REFUSED),
    ("late field", [9, 10], "SELECT max(v)::INT FROM t", REFUSED),
    ("late item", [9, 10], "SELECT max(v)::INT FROM t", REFUSED),
    ("late csv", ["10", "NA", "20"], "SELECT max(v) FROM t", REFUSED),
    ("late csv", ["25/01/2027"], "SELECT n FROM t WHERE v = '2027-01-25'", REFUSED),
    ("csv", ["09:00"] * 150_000 + ["NA"], "SELECT count(*) FROM t WHERE v > '10:00'", REFUSED),
    ("csv", ["9", "100", "<5"], "SELECT min(v) FROM t", REFUSED),
    ("csv", ["25-Okt-27", "03-Dez-27"], "SELECT max(v) FROM t", REFUSED),
    ("csv", ["25/01/2027", "2027-01-25"], "SELECT sum(n) FROM t GROUP BY v", REFUSED),
    ("late csv", ["9", "9.0"], "SELECT count(DISTINCT v) FROM t", REFUSED),
    ("json", ["9", "10"], "SELECT n FROM t WHERE v = '9.0'", REFUSED),
    ("csv", ["25/01/2027 10:00"], "SELECT n FROM t WHERE substr(v, 1, 10) = '2027-01-25'", REFUSED),
    ("csv", ["25/01/2027"] * 50 + ["TBD", "pending"], "SELECT count(*) FROM t WHERE v = '2027-01-25'", [50]),
    ("csv", ["9", "100"] * 50 + ["unknown", "refused"], "SELECT n FROM t WHERE v > '50'", REFUSED),
    ("csv", ["9", "about 50", "100"], "SELECT v FROM t ORDER BY v", REFUSED),
    ("csv", ["9", "50 kg", "100"], "SELECT max(v) FROM t", REFUSED),
    ("late csv", ["9", "50 kg", "100"], "SELECT max(v) FROM t", REFUSED),
    ("csv", ["9.5", "8..5", "100.25"], "SELECT max(v) FROM t", REFUSED),
    ("csv", ["9", "100", "07"], "SELECT max(v) FROM t", REFUSED),
    ("csv", [*map(str, range(101)), "007"], "SELECT max(v) FROM t", REFUSED),
    ("csv", ["25/01/2027 09:30"], "SELECT n FROM t WHERE v LIKE '2027-01-25%'", REFUSED),
    ("csv", ["25/01/2027 09:30"], "SELECT n FROM t WHERE starts_with(v, '2027-01')", REFUSED),
    ("csv", ["9", "1,250.50"], "SELECT sum(TRY_CAST(v AS DOUBLE)) FROM t", REFUSED),
    ("csv", ["$9", "$1,250"], "SELECT sum(TRY_CAST(replace(v, '$', '') AS INT)) FROM t", REFUSED),
    ("csv", ["$9", "$1,250"], "SELECT sum(TRY_CAST(substr(v, 2) AS INT)) FROM t", REFUSED),
    ("csv", ["1.250", "9,5"], "SELECT n FROM t WHERE n = 1 AND v > 100", REFUSED),
    ("csv", ["9 kg"], "SELECT sum(TRY_CAST(v AS INT)) FROM t", REFUSED),
    ("csv", ["9 kg", "9.0kg"], "SELECT n FROM t WHERE v = '9 kg'", REFUSED),
    ("csv", ["25 janv. 2027"], "SELECT TRY_CAST(v AS DATE) FROM t", REFUSED),
    ("late csv", ["25/01/2027"], "SELECT TRY_CAST(v AS DATE) FROM t", REFUSED),
    ("late csv", ["25/01/2027"], "SELECT n FROM t WHERE v LIKE '2027-01%'", REFUSED),
    ("folders", ["25-01-2027"], "SELECT n FROM t WHERE TRY_CAST(v AS DATE) = '2027-01-25'", REFUSED),
    ("csv", ["25/01/2027", "03/02/2027"], "SELECT max(v || ' 10:00') FROM t", REFUSED),
    # These have only one reading.
    ("csv", ["9:5:3", "10:0:0"], "SELECT max(v) FROM t", ["10:0:0"]),
    ("csv", ["10:00"] * 150_000 + ["9:30"], "SELECT min(v) FROM t", ["9:30"]),
    ("csv", ["9:30:00", "09:45:00", "10:30:00"], "SELECT count(*) FROM t WHERE v < '10:00'", [2]),
    ("json", ["9:30:00", "09:45:00", "10:30:00"], "SELECT count(*) FROM t WHERE v < '10:00'", [2]),
    ("csv", ["10:30", "9:30", "25:10"], "SELECT rank() OVER (ORDER BY v) FROM t ORDER BY v DESC", [3, 2, 1]),
    ("json", ["2027/10/3", "2027/2/1"], "SELECT n FROM t WHERE v = '2027-02-01'", [2]),
    ("folders", ["2027-01-04 00:00:00", "2027-01-04 10:00:00"], "SELECT v <= '2027-01-04' FROM t ORDER BY v", [1, 0]),
]

EUROPEAN = "to_date(v, '%d/%m/%Y')"
SORTED = "SELECT n FROM t ORDER BY v"
MUST_STILL_ANSWER = [
    ("csv", ["25/01/2027", "03/02/2027"], "SELECT max(to_date(v, '%d/%m/%Y')) FROM t", [date(2027, 2, 3)]),
    ("csv", ["03/02/2027"], "SELECT to_date(v, '%m/%d/%Y') FROM t", [date(2027, 3, 2)]),
    ("csv", ["25/01/2027", "03/02/2027"], "SELECT n FROM t WHERE v = '25/01/2027'", [1]),
    ("csv", ["03/01/2027", "01/03/2027"], "SELECT n FROM t WHERE v IN ('03/01/2027')", [1]),
    ("csv", ["25/01/2027", "00/00/0000"], "SELECT n FROM t WHERE v = '25/01/2027'", [1]),
    ("csv", ["25/01/2027", "03/02/2026"], "SELECT n FROM t ORDER BY substr(v, 7, 4)", [2, 1]),
    ("csv", ["03/01/2027", "03/01/2027"], "SELECT max(v) FROM t GROUP BY v ORDER BY v", ["03/01/2027"]),
    ("csv", ["01/02/2027", "01/25/2027", "02/01/2027"], SORTED, [1, 2, 3]),
    ("csv", ["25 janv. 2027", "3 févr. 2027"], "SELECT n FROM t WHERE v = '25 janv. 2027'", [1]),
    ("csv", ["10:00", "9:30"], "SELECT n FROM t ORDER BY CAST(v AS TIME)", [2, 1]),
    ("csv", ["10:30:00.5", "09:30:00", "25:10"], SORTED, [2, 1, 3]),
    ("csv", ["10:30", "09:30"], "SELECT n FROM t WHERE v >= '10'", [1]),
    ("csv", ["9", "NA", "100"], "SELECT max(nullif(v, 'NA')::INT) FROM t", [100]),
    ("csv", ["9", "NA", "100"], "SELECT max(TRY_CAST(v AS INT)) FROM t", [100]),
    ("csv", ["9", "NA", "100"], "SELECT n FROM t WHERE v <> 'NA' AND v > 50", [3]),
    ("csv", ["9", "NA", "100"], "SELECT count(v) FROM t WHERE v NOT IN ('NA', '9')", [1]),
    ("csv", ["9", "NA", None], "SELECT count(*) FROM t WHERE v IS NULL OR v = 'NA'", [2]),
    ("csv", ["9", "NA", "100"], "SELECT n FROM t WHERE v = '9'", [1]),
    ("csv", ["9", "NA", "100"], "SELECT count_if(v = '9') + sum(if(v = '100', 1, 0)) FROM t", [2]),
    ("csv", ["9", "NA", "9"], "SELECT count(*) FROM t GROUP BY v ORDER BY 1", [1, 2]),
    ("csv", ["9", "NA", "100"], "SELECT n FROM t ORDER BY v::VARCHAR", [3, 1, 2]),
    ("csv", ["9", "NA", "100"], "SELECT min(w) FROM (SELECT CAST(v AS TEXT) AS w FROM t)", ["100"]),
    ("csv", ["20", "NA", "10"], SORTED, [3, 1, 2]),
    ("csv", ["2027-01-25", "NA", "2026-12-30"], "SELECT max(nullif(v, 'NA')) FROM t", ["2027-01-25"]),
    ("csv", ["2027-01-25", "NA", "2026-12-30"], "SELECT max(v) FILTER (WHERE v <> 'NA') FROM t", ["2027-01-25"]),
    ("csv", ["2027-01-25", "NA", "2026-12-30"], "SELECT max_by(n, v) FILTER (WHERE v <> 'NA') FROM t", [1]),
    ("csv", ["2027-01-25", "NA", "2026-12-30"], "SELECT n FROM t WHERE v >= '2027' AND v <> 'NA'", [1]),
    ("csv", ["2027-01-25", "NA", "2026-12-30"], "SELECT n FROM t WHERE v < '2027-01-01'", [3]),
    ("csv", ["2027-01-25", "NA"], "SELECT n FROM t WHERE v >= '2027-01-01' AND v < '2027-02-01'", [1]),
    ("csv", ["2027-02", "2026-12"], "SELECT n FROM t WHERE v >= '2026-12' ORDER BY v", [2, 1]),
    ("csv", ["2011-12", "2012-13", "2010-11"], "SELECT max(v) FROM t", ["2012-13"]),
    ("csv", ["90210", "00501", "1000"], "SELECT n FROM t WHERE v < '5' ORDER BY v", [2, 3]),
    ("csv", [*map(str, range(5360, 5400)), "C5379"], "SELECT max(v) FROM t a JOIN t b USING (v)", ["C5379"]),
    ("csv", ["1", "2", "10", "X"], "SELECT count(*) FROM t a JOIN t b USING (v) WHERE v NOT IN ('1', '2')", [2]),
    ("json", ["9", "10", "9"], "SELECT count(DISTINCT v) FROM t WHERE v <> '10'", [1]),
    ("csv", ["9-XYZ-12", "12-ABC-34"], SORTED, [2, 1]),
    ("csv", ["9,5", "9,50"], "SELECT count(*) FROM t GROUP BY v::VARCHAR", [1, 1]),
    ("csv", ["9,5", "9,50", None], "SELECT count(*) FROM t GROUP BY v, n", [1, 1, 1]),
    ("csv", ["03/01/2027", "01/03/2027"], "SELECT count(DISTINCT v) FROM t GROUP BY v", [1, 1]),
    ("csv", ["25 janv. 2027", "3 févr. 2027"], "SELECT count(DISTINCT v) FROM t GROUP BY v", [1, 1]),
    ("csv", ["9,5", "100,25"], "SELECT max(replace(v, ',', '.')::DOUBLE) FROM t", [100.25]),
    ("csv", [f"2027-{week:02}" for week in range(1, 14)], "SELECT max(v) FROM t", ["2027-13"]),
    ("csv", ["9", "10", "A1"], SORTED, [2, 1, 3]),
    ("csv", ["1.9", "1.10", "10.0.1", "2.0"], SORTED, [2, 1, 3, 4]),
    ("csv", ["1.2.3", "1.2.30", "1.10.11"], SORTED, [3, 1, 2]),
    ("csv", ["192.168.100.200", "20.0.0.1"], SORTED, [1, 2]),
    ("csv", ["+4420794600", "+351912345678"], SORTED, [2, 1]),
    ("csv", ["555-0100", "(020) 7946 0000"], SORTED, [2, 1]),
    ("csv", ["Up", "300", "1917", "Alien"], SORTED, [3, 2, 4, 1]),
    ("json", ["3:1", "10:0"], SORTED, [2, 1]),
    ("csv", ["ZA", "NA", "DE"], "SELECT n FROM t WHERE v > 'E' AND v IS NOT NULL ORDER BY v", [2, 1]),
    ("csv", ["NA", "NA"], "SELECT max(a.v) || count(a.v) FROM t a JOIN t b USING (v)", ["NA4"]),
    ("late csv", ["ZA", "NA", "DE"], SORTED, [3, 2, 1]),
    ("late csv", ["NA", "DE"], "SELECT max(v) FROM t", ["NA"]),
    ("late csv", ["Up", "300", "Alien"], "SELECT max(v) FROM t", ["Up"]),
    ("late csv", ["90210", "00501"], SORTED, [2, 1]),
    ("late item", [9, 10], "SELECT sum(v::INT) + count(v) FROM t", [21]),
    ("folders", ["2027-01-04T10:00:00", "2027-01-04T23:30:00"], "SELECT n FROM t WHERE v <= '2027-01-04T23'", [1]),
    ("folders", ["9.0", "10.0"], "SELECT n FROM t WHERE v = '9.0' OR v > 50", [1]),
    ("csv", ["2027-01-25", "NA", "2027-02-30"], "SELECT count(TRY_CAST(v AS DATE)) FROM t", [1]),
    ("csv", ["9", "NA", "300"], "SELECT sum(TRY_CAST(v AS TINYINT)) FROM t", [9]),
    ("csv", ["9", "P-17", "P-18"], "SELECT sum(TRY_CAST(v AS INT)) FROM t", [9]),
    ("csv", ["2027-01-25", "25/01/2027"], "SELECT n FROM t WHERE TRY_CAST(v AS DATE) IS NULL", [2]),
    ("csv", ["2027-01-25", "25/01/2027"], "SELECT count(TRY_CAST(v::VARCHAR AS DATE)) FROM t", [1]),
    ("csv", ["2027-01-25", "25/01/2027"], "SELECT TRY_CAST(v AS DATE) FROM t WHERE n = 1", [date(2027, 1, 25)]),
    ("csv", ["2027-01-25", "25/01/2027"], f"SELECT count(coalesce(TRY_CAST(v AS DATE), {EUROPEAN})) FROM t", [2]),
    (
        "csv",
        ["2027-01-25", "25/01/2027"],
        f"SELECT count(if(TRY_CAST(v AS DATE) IS NOT NULL, TRY_CAST(v AS DATE), {EUROPEAN})) FROM t",
        [2],
    ),
    ("csv", ["< 1 year", "1 year", "10 years", "10+ years"], "SELECT count(*) FROM t GROUP BY v", [1] * 4),
    ("csv", ["< 1 year", "1 year"], "SELECT n FROM t WHERE v = '1 year'", [2]),
    ("csv", ["9 kg", "100 kg"], "SELECT max(replace(v, ' kg', '')::INT) FROM t WHERE v <> '9 kg'", [100]),
    ("csv", ["25/01/2027"], "SELECT n FROM t WHERE substr(v, 7, 4) || '-' || substr(v, 4, 2) = '2027-01'", [1]),
    ("csv", ["1 bed", "2 bed", "studio"], "SELECT count(*) FROM t WHERE v <> '1 bed'", [2]),
    ("csv", ["2026Q4", "2027Q1"], "SELECT n FROM t WHERE v >= '2027'", [2]),
    ("csv", ["25/01/2027"], "SELECT n FROM t WHERE v LIKE '%2027' AND contains(v, '2027')", [1]),
    ("csv", ["1,5", "9,5", "10,5"], "SELECT n FROM t ORDER BY v NULLS FIRST LIMIT 0", []),
    ("csv", ["1,5", "9,5", "20,5"], "SELECT n FROM t WHERE n < 3 ORDER BY v LIMIT 1", [1]),
    ("csv", ["t", "f"], "SELECT n FROM t WHERE v = 't' AND v::BOOLEAN", [1]),
    ("csv", ["yes", "no"], "SELECT n FROM t WHERE v = 'yes' AND v::BOOLEAN", [1]),
]


def name_of(part):
    return str(part[-3:]) if isinstance(part, list) else part


@pytest.mark.parametrize("place, values, query, right", MUST_NOT_BE_WRONG, ids=name_of)
def test_what_must_not_be_wrong(ask, tmp_path, place, values, query, right):
    answer = ask(table_of(tmp_path, place, values) + query)
    assert is_refusal(answer) if right == REFUSED else answer == right, answer


@pytest.mark.parametrize("place, values, query, right", MUST_STILL_ANSWER, ids=name_of)
def test_what_must_still_answer(ask, tmp_path, place, values, query, right):
    assert ask(table_of(tmp_path, place, values) + query) == right


RARER = [
    ["9 kg", "100 kg"],
    ["9.5kg", "100 kg"],
    ["9,5 m²", "1.250,5 m²"],
    ["5 kg", "1 250 kg"],
    ["-3°C", "-1°C", "9°C", "10°C"],
    ["900 g", "1 kg"],
    ["900MB", "1GB"],
    ["9 days ago", "10 days ago"],
    ["3 Days", "2 Weeks"],
    ["45m", "1h 30m"],
    ["9h30", "10h15"],
    ["5'9\"", "5'11\""],
    ["9th", "21st"],
    ["AUD 9.50", "AUD 100.25"],
    ["< 1 year", "1 year"],
    ["₩900", "₩1,000"],
    ["5-9 years", "10+ years"],
    ["9am", "10am"],
    ["11 a.m.", "1 p.m."],
    ["12pm", "10pm"],
    ["9am", "9:30am", "10am"],
    ["Jan 25 09:30", "Feb  3 09:30"],
    ["Jan 9 9:30", "Jan 10 9:30"],
    ["25 Jan", "03 Feb"],
    ["Jan 25", "Feb 03"],
    ["January 25th", "February 3rd"],
    ["25.01.", "03.02."],
    ["25/01 09:30", "03/02 09:30"],
    ["Q4 2026", "Q1 2027"],
]


@pytest.mark.parametrize("place", ["json", "late json"])
@pytest.mark.parametrize("values", RARER, ids=str)
def test_rarer_spellings_do_not_go_by_the_alphabet(ask, tmp_path, values, place):
    table = table_of(tmp_path, place, values)
    for query, right in [
        ("SELECT v FROM t ORDER BY v", values),
        ("SELECT max(v) FROM t", values[-1:]),
        (f"SELECT v FROM t WHERE v >= '{values[-1].replace(chr(39), chr(39) * 2)}'", values[-1:]),
    ]:
        answer = ask(table + query)
        assert answer == right or is_refusal(answer), query
    assert ask(table + "SELECT count(*) FROM t a JOIN t b USING (v) GROUP BY v") == [1] * len(values)


@pytest.mark.parametrize(
    "values",
    [
        ["1 day", "2 days", "5 days"],
        ["10.25 kg", "10.5 kg", "99 kg"],
        ["1st", "2nd", "3rd", "4th"],
        ["18-24 years", "25-34 years", "65+ years"],
        ["Jan 25 09:30", "Jan 25 10:00", "Jan 26 08:00"],
        ["Q1 2027", "Q2 2027"],
        ["1 bed", "2 bed", "3 bed", "studio"],
        ["< 20 yrs", "> 20 yrs"],
        ["<=3cm", ">3cm"],
        # These are names and codes.
        ["1:Sm", "2:Med", "3:Lg"],
        ["Hub 10", "Hub 9"],
        ["P-100", "P-17"],
        ["10 Main Road", "9 High Street"],
        ["12 Monkeys", "28 Days Later", "300 Spartans"],
        ["1 Low", "2 Medium", "3 High"],
        ["1-URGENT", "2-HIGH", "5-LOW"],
        ["10C", "9A", "9B"],
        ["10.jpg", "9.jpg"],
        ["1@a.com", "22@b.org", "9@c.io"],
        ["1012 AB", "3511 CD"],
        ["3f2a9cb", "9e1b4d2"],
        ["10 May Street", "9 March Road"],
    ],
    ids=str,
)
@pytest.mark.parametrize("place", ["csv", "late csv"])
def test_words_and_numbers_that_do_not_mislead_are_sorted(ask, tmp_path, values, place):
    assert ask(table_of(tmp_path, place, values[::-1]) + "SELECT v FROM t ORDER BY v") == values


@pytest.mark.parametrize("values", [["9 kg", "100 kg"], ["Jan 25 09:30", "Feb  3 09:30"]], ids=str)
def test_the_advice_for_rarer_spellings_gives_the_answer(ask, tmp_path, values):
    table = table_of(tmp_path, "csv", values)
    casts = re.findall(r"as in (.*?\))(?:, and|\.$)", ask(table + "SELECT max(v) FROM t"), re.MULTILINE)
    assert [2] in [ask(table + f"SELECT max_by(n, {cast}) FROM t") for cast in casts]


@pytest.mark.parametrize(
    "test",
    [
        "substr(v, 1, 7) = '2027-01'",
        "left(v, 10) IN ('2027-01-25', '2027-01-26')",
        "split_part(v, ' ', 1) = '2027-01-25'",
        "TRY_CAST(v AS DATE) = '2027-01-25'",
        "TRY_CAST(v AS TIMESTAMP) BETWEEN '2027-01-25' AND '2027-01-26'",
    ],
)
def test_a_part_or_a_lenient_cast_of_a_date_in_another_spelling_misses_no_row(ask, tmp_path, test):
    answer = ask(table_of(tmp_path, "csv", ["25/01/2027"]) + f"SELECT n FROM t WHERE {test}")
    assert answer == [1] or is_refusal(answer)


def test_a_part_of_a_date_in_another_spelling_can_be_compared(ask, tmp_path):
    table = table_of(tmp_path, "csv", ["25/01/2027"])
    assert ask(table + "SELECT n FROM t WHERE substr(v, 7, 4) = '2027' AND left(v, 5) = '25/01'") == [1]


@pytest.mark.parametrize(
    "value, test",
    [
        ("TRY_CAST(v AS DATE)", "= '2027-01-25'"),
        ("TRY_CAST(trim(v) AS TIMESTAMP)", ">= '2027-01-25'"),
        ("year(TRY_CAST(v AS DATE))", "= 2027"),
        ("coalesce(TRY_CAST(v AS DATE), DATE '1970-01-01')", "> '2027-01-01'"),
        ("TRY_CAST(v || ' ' || '10:00' AS TIMESTAMP)", "IS NOT NULL"),
        ("TRY_CAST(left(v, 10) AS DATE)", "= '2027-01-25'"),
        ("TRY_CAST([v] AS DATE[])[1]", "= '2027-01-25'"),
        ("TRY_CAST(split(v, ' ')[1] AS DATE)", "= '2027-01-25'"),
        ("TRY_CAST(concat_ws(' ', lpad(v, 10, '0'), '10:00') AS TIMESTAMP)", "> '2027-01-25'"),
        ("day_of(v)", "= '2027-01-25'"),
        ("left(v, 7)", "= '2027-01'"),
        ("left(v, 4)", "= '2027'"),
        ("v", "LIKE '2027%'"),
        ("substr(v, 1, 7)", "LIKE '2027-%'"),
        ("v", "~ '^2027-01'"),
    ],
)
def test_a_lenient_cast_in_a_subquery_misses_no_row(ask, tmp_path, value, test):
    macro = "CREATE FUNCTION day_of(x VARCHAR) RETURNS DATE RETURN TRY_CAST(x AS DATE);"
    query = f"{macro} SELECT n FROM (SELECT n, {value} AS day FROM t) WHERE day {test}"
    answer = ask(table_of(tmp_path, "csv", ["25/01/2027"]) + query)
    assert answer == [1] or "was inferred as text" in answer


@pytest.mark.parametrize("last_line", ["", "Total,5\n"])
def test_a_lenient_cast_in_a_view_does_not_empty_the_day(ask, tmp_path, last_line):
    view = "CREATE VIEW t AS SELECT TRY_CAST(day AS DATE) AS day, parcels FROM 't.csv';"
    for spelling in ["%Y-%m-%d", *SAVED]:
        write(tmp_path / "t.csv", f'day,parcels\n"{date(2027, 1, 25).strftime(spelling)}",5\n{last_line}')
        ask(view + DAILY.format("t", day="2027-01-25"))
        assert ask("SELECT parcels FROM './daily'") == [5], spelling


@pytest.mark.parametrize(
    "values, value",
    [
        (["05/01/2027", "03/02/2027"], "v"),
        (["9", "NA", "100"], "v"),
        (["9", "NA", "100"], "(SELECT w FROM (SELECT v AS w))"),
        (["9 kg", "100 kg"], "v"),
        (["9,5", "100,25"], "replace(v, ',', '.')"),
    ],
    ids=str,
)
def test_a_lookalike_is_still_checked_once_it_is_stored(ask, tmp_path, values, value):
    rows = f"SELECT n, {value} AS v, {{'v': {value}}} AS s, CAST(v AS VARCHAR) AS plain FROM t"
    for mode in ["overwrite", "append"]:
        assert not ask(
            table_of(tmp_path, "csv", values) + f"COPY ({rows}) TO 'a' STORED AS DELTA OPTIONS ('mode' '{mode}')"
        )
    assert not ask("COPY (FROM './a') TO 'b' STORED AS DELTA PARTITIONED BY (v)")
    for table, column in product(["'./a'", "'./b'"], ["v", "s.v"]):
        assert is_refusal(ask(f"SELECT max({column}) FROM {table} WHERE n > 0"))
    assert ask("SELECT max(plain) FROM './b'") == [max(values)]
    declared = "CREATE EXTERNAL TABLE a (v VARCHAR) STORED AS DELTA LOCATION 'a';"
    assert ask(declared + "SELECT replace(max(v), '.', ',') FROM a") == [max(values)]
    schema = DeltaTable(tmp_path / "a").schema().to_json()
    assert "reweave.inferred_text" in schema and values[-1] not in schema


def test_a_stored_day_in_another_spelling_is_not_missed(ask, tmp_path):
    assert not ask(table_of(tmp_path, "csv", ["25/01/2027"]) + "COPY (FROM t) TO 'a' STORED AS DELTA")
    assert ask("SELECT n FROM './a' WHERE v = '2027-01-25'") == [1]
    for test in [
        "v LIKE '2027-01%'",
        "left(v, 7) = '2027-01'",
        "TRY_CAST(v AS DATE) > '2027-01-01'",
    ]:
        assert is_refusal(ask(f"SELECT n FROM './a' WHERE {test}")), test
    redefine = "STORED AS DELTA OPTIONS ('overwrite_schema' 'true')"
    assert not ask(f"COPY (SELECT n, CAST(v AS VARCHAR) AS v FROM './a') TO './a' {redefine}")
    assert ask("SELECT count(*) FROM './a' WHERE v = '2027-01-25'") == [0]


def test_the_greatest_lookalike_can_guard_another_subquery(ask, tmp_path):
    table = table_of(tmp_path, "csv", ["2027-01-05", "unknown", "2027-01-06"])
    guarded = "CASE WHEN (SELECT max(v) FROM t) = 'unknown' THEN 1 ELSE (SELECT count(v::DATE) FROM t) END"
    assert ask(f"{table} SELECT {guarded}") == [1]


def test_a_declared_column_goes_by_the_alphabet(ask, tmp_path):
    write(tmp_path / "t.csv", "v\n9\n100\n")
    assert ask("CREATE EXTERNAL TABLE t (v VARCHAR) STORED AS CSV LOCATION 't.csv'; SELECT max(v) FROM t") == ["9"]


@pytest.mark.parametrize("place", ["csv", "json", "folders"])
def test_lookalikes_are_given_as_they_are_written_and_get_no_note(cluster, tmp_path, place):
    values = sorted({value for values in ASCENDING for value in values} | {"2027-01-04 09:30-11:00", "NA"})
    result = cluster.run(table_of(tmp_path, place, values) + "SELECT v FROM t ORDER BY n", cwd=tmp_path)
    assert result.rows["v"].to_pylist() == values and "note" not in result.stderr


def test_folders_are_still_skipped(ask, tmp_path):
    for day in range(1, 29):
        write(
            tmp_path / f"t/v={day:02}-01-2027/a.csv", f"n\n{day}\n" + "1\n" * 20_000 * (day == 2) + "x\n" * (day == 2)
        )
    assert "line" in ask("SELECT sum(n) FROM 't/'")
    assert ask("SELECT n FROM 't/' WHERE v = '25-01-2027'") == [25]


READABLE = [values for values in ASCENDING if "janv" not in values[0]]
# Only a sample tells all that these need.
SAMPLED = [
    ["45:10", "1:02:03"],
    ["NA", "9", "100"],
    ["#N/A", "-", "9,5", "1.250,5"],
    ["NULL", "2026-12-30", "2027-01-25"],
]


@pytest.mark.parametrize(
    "place, values",
    [*product(["csv", "json", "folders"], READABLE + SAMPLED), *product(["late csv"], READABLE)],
    ids=str,
)
def test_following_the_advice_gives_the_answer(ask, tmp_path, place, values):
    """Where values have two readings the error offers each, and one is right."""
    table, query = table_of(tmp_path, place, values), "SELECT n FROM t ORDER BY {} DESC NULLS LAST LIMIT 1"
    error = ask(table + query.format("v"))
    if error == [len(values)]:
        return
    casts, options = re.findall(r"^  (\w+\(.*\))$", error, re.MULTILINE), re.findall(r"OPTIONS \(.*\)", error)
    for scripts in [
        [table + query.format(cast) for cast in casts],
        [
            f"CREATE EXTERNAL TABLE t STORED AS {place} LOCATION 't/' {option}; {query.format('v')}"
            for option in options
        ],
    ][: 1 + bool(options)]:
        assert [len(values)] in [ask(script) for script in scripts], error


DAILY = """COPY (SELECT day, sum(parcels) AS parcels FROM {} WHERE day = '{day}' GROUP BY day)
           TO 'daily' STORED AS DELTA PARTITIONED BY (day) OPTIONS ('replace_where' 'day = ''{day}''')"""
SAVED = ["%d/%m/%Y", "%m/%d/%Y", "%-m/%-d/%y", "%d.%m.%Y", "%-d.%-m.%y", "%y-%m-%d", "%d-%b-%y", "%d%b%Y", "%Y.%m.%d"]
SAVED += ["%A, %B %-d, %Y", "%d/%m/%Y 00:00", "%Y%m%d", "%d%m%Y", "%Y年%-m月%-d日", "%-d sty %Y", "%-d. Januar %Y"]
SAVED += ["'%Y-%m-%d", "%Y-%m-%d 00:00:00", " %Y-%m-%d", "%d-%b", "%d.%m.", "%G-W%V-%u", "464%d", "########", "#VALUE!"]


@pytest.mark.parametrize("last_line", ["", "NA,1\n", "Total,5\n"])
@pytest.mark.parametrize("day", [date(2027, 1, 25), date(2027, 1, 3)], ids=str)
def test_a_rerun_on_dates_in_another_spelling_does_not_empty_the_day(ask, tmp_path, day, last_line):
    for spelling in ["%Y-%m-%d", "%Y-%m-%d", *SAVED]:
        write(tmp_path / "t.csv", f'day,parcels\n"{day.strftime(spelling)}",5\n{last_line}')
        error = ask(DAILY.format("'t.csv'", day=day))
        assert ask("SELECT parcels FROM './daily'") == [5], spelling
        assert not error or "/" not in spelling or re.search(r"error: .*\bday\b", error)


def test_the_daily_job_takes_both_spellings_once_it_has_the_format(ask, tmp_path):
    write(tmp_path / "t.csv", "day,parcels\n03/01/2027,5\n2027-01-03,7\n01/03/2027,100\n")
    table = "CREATE EXTERNAL TABLE t STORED AS CSV LOCATION 't.csv' OPTIONS ('date_format' '%d/%m/%Y');"
    assert not ask(table + DAILY.format("t", day="2027-01-03"))
    assert ask("SELECT parcels FROM './daily'") == [12]


COMMAS = "'decimal_separator' ',', 'thousands_separator' '.'"
HOURS = "'timestamp_format' '%m/%d/%Y %I:%M %p'"


@pytest.mark.parametrize("is_declared", [False, True])
@pytest.mark.parametrize(
    "format, options, kind, values, right",
    [
        ("csv", "'decimal_separator' ','", "DOUBLE", ["9,5", "-100"], [9.5, -100]),
        ("csv", COMMAS, "DECIMAL(9, 2)", ["1.250,5", "1.250", "0,25"], [1250.5, 1250, 0.25]),
        ("csv", "'thousands_separator' ','", "BIGINT", ["1,250,000", "9"], [1_250_000, 9]),
        ("csv", "'thousands_separator' '\u00a0'", "INT", ["1\u00a0250"], [1250]),
        ("csv", COMMAS, "VARCHAR", ["1.5", "1.250,5"], ["1.5", "1.250,5"]),
        ("csv", "'date_format' '%Y%m%d'", "DATE", ["20270103"], [date(2027, 1, 3)]),
        ("json", "'date_format' '%d.%m.%y'", "DATE", ["3.1.27"], [date(2027, 1, 3)]),
        ("csv", HOURS, "TIMESTAMP", ["1/3/2027 9:30 PM"], [datetime(2027, 1, 3, 21, 30)]),
        ("json", HOURS, "TIMESTAMP", ["1/3/2027 9:30 PM"] * 99, [datetime(2027, 1, 3, 21, 30)] * 99),
    ],
    ids=name_of,
)
def test_options_say_how_values_are_spelled(ask, tmp_path, format, options, kind, values, right, is_declared):
    table_of(tmp_path, format, values)
    columns = f"(n INT, v {kind}, pad VARCHAR)" * is_declared
    table = f"CREATE EXTERNAL TABLE t {columns} STORED AS {format} LOCATION 't/' OPTIONS ({options});"
    assert ask(table + "SELECT v FROM t ORDER BY n") == right


@pytest.mark.parametrize(
    "options, kind, value, words",
    [
        (COMMAS, "DOUBLE", "1.5", "line 2"),
        ("'decimal_separator' ','", "DOUBLE", "1.250", "line 2"),
        ("'thousands_separator' ','", "DOUBLE", "9,50", "line 2"),
        ("'date_format' '%d/%m/%Y'", "DATE", "01/25/2027", "line 2"),
        ("'date_format' '%d/%m/%Y'", "DATE", "25/01/27", "line 2"),
        ("'timestamp_format' '%d/%m/%Y %H:%M:%S%.f'", "TIMESTAMP", "25/01/27 10:00:00.000", "line 2"),
        ("'timestamp_format' '%m/%d/%Y %I:%M'", "TIMESTAMP", "01/25/2027 12:30", "%p"),
        ("'thousands_separator' '.'", "DOUBLE", "1", "decimal_separator"),
        ("'date_format' 'dd/MM/yyyy'", "DATE", "25/01/2027", "%d/%m/%Y"),
        ("'date_format' '%Y-%d-%m'", "DATE", "2027-25-01", "%d/%m/%Y"),
    ],
)
def test_what_does_not_fit_the_options_is_refused(ask, tmp_path, options, kind, value, words):
    table_of(tmp_path, "csv", [value])
    table = f"CREATE EXTERNAL TABLE t (n INT, v {kind}, pad VARCHAR) STORED AS CSV LOCATION 't/' OPTIONS ({options});"
    assert words in ask(table + "SELECT v FROM t")


@pytest.mark.parametrize(
    "place, value",
    [("json", "2027-01-04T23:30:00Z"), ("field", "2027-01-05T00:30:00+01:00"), ("csv", "2027-01-04 23:30:00 UTC")],
)
def test_a_time_in_utc_does_not_pass_for_a_local_one(ask, tmp_path, place, value):
    table = table_of(tmp_path, place, [value])
    assert ask(table + "SELECT max(v) FROM t") == [datetime(2027, 1, 4, 23, 30)]
    assert "AS TIMESTAMPTZ" in ask(table + "SELECT v AT TIME ZONE 'Asia/Tokyo' FROM t")
    for instant in ["CAST(v AS TIMESTAMPTZ)", "v AT TIME ZONE 'UTC'"]:
        assert ask(table + f"SELECT {instant} AT TIME ZONE 'Asia/Tokyo' FROM t") == [datetime(2027, 1, 5, 8, 30)]


def test_a_csv_column_without_values_can_be_added_to_a_table_of_numbers(ask, tmp_path):
    for fee in ("2.5", ""):
        write(tmp_path / f"day{fee}.csv", f"n,fee\n1,{fee}\n")
        assert not ask(f"COPY (FROM 'day{fee}.csv') TO 't' STORED AS DELTA OPTIONS ('mode' 'append')")
    assert ask("SELECT fee FROM './t' ORDER BY fee") == [2.5, None]


def test_json_lines_with_pythons_nan_are_read(ask, tmp_path):
    weights = [2.5, float("nan"), float("inf"), -float("inf")] * 50
    write(tmp_path / "t.jsonl", "".join(json.dumps({"id": 1, "kg": kg, "all": [kg]}) + "\n" for kg in weights))
    assert ask("SELECT sum(id) FROM 't.jsonl'") == [200]
    assert ask("CREATE EXTERNAL TABLE t (id INT) STORED AS JSON LOCATION 't.jsonl'; SELECT sum(id) FROM t") == [200]
    assert str(ask("SELECT DISTINCT kg FROM 't.jsonl' ORDER BY 1")) == "[-inf, 2.5, inf, nan]"
