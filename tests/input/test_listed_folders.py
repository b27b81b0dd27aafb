"""A filter lists folders wherever it stands, also if it casts their column."""

import itertools
import re

import pytest
from harness.command_line import alone, answer, folder_of, in_warehouse, is_refused, rows
from harness.open_bugs import open_bug

FEED = "CREATE EXTERNAL TABLE f (id INT, kg INT, day {}) STORED AS CSV PARTITIONED BY (day) LOCATION 'in/';"
DAYS = "'2027-01-01', '2027-01-02', '2027-01-03'"
DATES = DAYS.replace("'2", "DATE '2")
LATEST = "(FROM f QUALIFY row_number() OVER (PARTITION BY id ORDER BY kg) = 1)"


def deliver(folder, *days):
    for day in days:
        folder_of(folder, f"in/day=2027-01-0{day}", {"a.csv": f"id,kg\n{day},5\n"})


@pytest.fixture
def late(tmp_path):
    """The second day has not come."""
    (tmp_path / "in").mkdir()
    deliver(tmp_path, 1, 3)
    return tmp_path


@pytest.mark.parametrize(
    "kind, source",
    [
        ("TEXT", f"f WHERE day IN ({DATES})"),
        ("DATE", f"f WHERE day::TEXT IN ({DAYS})"),
        ("TEXT", f"f WHERE day IN ({DATES}) AND day <= '2027-01-03'"),
        ("DATE", f"f WHERE CASE WHEN day IN ({DAYS}) THEN true ELSE false END"),
        ("DATE", f"f WHERE day IN ({DAYS}) OR kg > 9"),
        ("DATE", f"f WHERE (day IN ({DAYS})) IS TRUE"),
        ("DATE", f"f WHERE day = ANY([{DATES}])"),
        ("DATE", f"f WHERE list_contains([{DATES}], day)"),
        ("DATE", "f WHERE (day, kg) IN ((DATE '2027-01-01', 5), (DATE '2027-01-02', 5), (DATE '2027-01-03', 5))"),
        ("DATE", f"f WHERE CASE WHEN kg > 0 THEN day IN ({DAYS}) ELSE false END"),
        ("DATE", f"{LATEST} WHERE day IN ({DAYS})"),
        ("TEXT", f"{LATEST} WHERE day IN ({DATES})"),
        ("DATE", f"(SELECT DISTINCT ON (id) id, day AS d FROM f ORDER BY id, kg) WHERE d IN ({DAYS})"),
        ("DATE", f"(FROM f ORDER BY id LIMIT 9) WHERE day IN ({DAYS})"),
        ("DATE", f"f GROUP BY id HAVING max(day) IN ({DAYS})"),
        ("DATE", f"(SELECT id, day FROM f GROUP BY ROLLUP (id, day)) WHERE day IN ({DAYS})"),
        ("DATE", f"(WITH w AS MATERIALIZED (FROM f) FROM w) WHERE day IN ({DAYS})"),
        ("DATE", f"f FULL JOIN (SELECT DATE '2027-01-01' AS day) USING (day) WHERE day IN ({DAYS})"),
        ("DATE", f"range(9) r(id) WHERE id IN (SELECT id FROM {LATEST} WHERE day IN ({DAYS}))"),
    ],
)
def test_a_listed_day_is_waited_for(late, kind, source):
    load = FEED.format(kind) + f"COPY (SELECT id::BIGINT AS id FROM {source}) TO 'out' STORED AS DELTA"
    answer(late, "COPY (SELECT 7 AS id) TO 'out' STORED AS DELTA")
    assert re.search(r"the query reads .*02.*, which has no file", alone(late, load).stderr)
    assert answer(late, "FROM './out'") == ["7"]
    deliver(late, 2)
    answer(late, load)
    assert answer(late, "FROM './out' ORDER BY id") == ["1", "2", "3"]


@pytest.mark.parametrize(
    "source",
    [
        f"f WHERE day IN ({DATES}) AND day <> DATE '2027-01-02'",
        "f WHERE day NOT IN ('2027-01-02', '2027-01-04', '2027-01-05', '2027-01-06')",
        "f WHERE day IN ('2027-01-01', '2027-01-03') AND day::DATE IN (DATE '2027-01-01', DATE '2027-01-03')",
        "f GROUP BY id HAVING count(day) IN (1, 2)",
        f"{LATEST} WHERE kg IN (5, 6)",
        f"f WHERE day IN ('2027-01-01', '2027-01-03') AND day::DATE IN ({DATES})",
    ],
)
def test_a_day_that_no_filter_wants_may_be_missing(late, source):
    for _ in range(2):
        answer(late, FEED.format("TEXT") + f"COPY (SELECT id FROM {source}) TO 'out' STORED AS DELTA")
    assert answer(late, "FROM './out' ORDER BY id") == ["1", "3"]


@open_bug("loss", "the second day is gone")
def test_a_day_that_is_listed_by_a_function_is_waited_for(late):
    answer(late, "COPY (SELECT id FROM range(1, 4) r(id)) TO 'out' STORED AS DELTA")
    query = "SELECT id::BIGINT AS id FROM f WHERE strftime(day, '%d') IN ('01', '02', '03')"
    alone(late, FEED.format("DATE") + f"COPY ({query}) TO 'out' STORED AS DELTA")
    assert answer(late, "FROM './out' ORDER BY id") == ["1", "2", "3"], "the second day is gone"


def load_from_hubs(folder, source):
    """Overwrites the ids 4, 5 and 6 from the days 4 and 6, each of which has two hubs."""
    for day, hub in itertools.product([4, 6], ["a", "test"]):
        (path := folder / f"in/day=2027-01-0{day}/hub={hub}").mkdir(parents=True)
        (path / "a.csv").write_text(f"id,kg\n{day},5\n")
    answer(folder, "COPY (SELECT id FROM range(4, 7) r(id)) TO 'out' STORED AS DELTA")
    feed = FEED.format("DATE, hub TEXT").replace("BY (day)", "BY (day, hub)")
    return alone(folder, feed + f"COPY (SELECT DISTINCT id::BIGINT AS id FROM {source}) TO 'out' STORED AS DELTA")


@pytest.mark.parametrize(
    "hubs",
    [
        "NOT list_contains(['test'], hub)",
        "hub <> ALL(['test'])",
        "(hub = 'test') IS NOT TRUE",
        "NOT coalesce(hub = 'test', false)",
        "CASE WHEN hub = 'test' THEN false ELSE true END",
        "(hub = 'test' AND day = '2027-01-04' OR day > '2027-01-04' AND hub < 'b')",
    ],
)
def test_a_filter_on_another_column_hides_no_listed_day(tmp_path, hubs):
    result = load_from_hubs(tmp_path, f"f WHERE day IN ('2027-01-04', '2027-01-05', '2027-01-06') AND {hubs}")
    assert is_refused(result, "reads day=2027-01-05, which has no file")
    assert answer(tmp_path, "FROM './out' ORDER BY id") == ["4", "5", "6"]


@pytest.mark.parametrize(
    "source, ids",
    [
        ("f WHERE day = '2027-01-04' AND dayofweek(day) IN (1, 2, 3, 4, 5)", "4"),
        ("f WHERE day > '2027-01-05' AND day::TEXT IN ('2027-01-05', '2027-01-06')", "6"),
        ("(SELECT r.id FROM range(3, 7) r(id) LEFT JOIN f ON f.id = r.id WHERE coalesce(hub, '') = '')", "35"),
        ("(SELECT id, coalesce(hub, 'ALL') AS h FROM f GROUP BY id, ROLLUP (hub)) WHERE h = 'ALL'", "46"),
        ("(SELECT *, lag(hub, 1, 'start') OVER (PARTITION BY id ORDER BY hub) AS p FROM f) WHERE p = 'start'", "46"),
        ("f WHERE day IN ('2027-01-04', '2027-01-06') AND hub = 'a' AND (day < '2027-01-05' OR hub > 'b')", "4"),
        ("f WHERE (hub = 'gone' AND kg > 9) IS NOT TRUE", "46"),
    ],
)
def test_a_constant_that_asks_for_no_folder_needs_none(tmp_path, source, ids):
    rows(load_from_hubs(tmp_path, source))
    assert answer(tmp_path, "FROM './out' ORDER BY id") == list(ids)


@pytest.mark.parametrize("kind", ["DATE", "TEXT"])
def test_a_day_without_rows_lets_a_merge_change_an_archived_day(late, kind):
    rows(in_warehouse(late, "CREATE TABLE t PARTITIONED BY (day) AS SELECT 3 AS id, 1 AS kg, DATE '2026-12-01' AS day"))
    merge = (
        f"MERGE INTO t USING (FROM f WHERE day IN ({DATES})) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET kg = s.kg"
    )
    rows(in_warehouse(late, FEED.format(kind) + merge))
    assert rows(in_warehouse(late, "SELECT kg FROM t")) == ["5"]


def test_a_missing_day_is_guarded_where_the_output_spells_it_in_another_way(late):
    stored = "SELECT id, 1 AS kg, '0' || id || '.01.' AS day FROM range(1, 4) r(id)"
    rows(in_warehouse(late, f"CREATE TABLE t PARTITIONED BY (day) AS {stored}"))
    update = f"UPDATE t SET kg = (SELECT max(kg) FROM f WHERE day IN ({DAYS}) AND f.id = t.id)"
    assert is_refused(in_warehouse(late, FEED.format("DATE") + update), "would change")
    assert rows(in_warehouse(late, "SELECT kg FROM t")) == ["1", "1", "1"]


def test_a_success_file_stands_for_a_day_that_a_later_filter_lists(late):
    folder_of(late, "in/day=2027-01-02", {"_SUCCESS": ""})
    load = f"COPY (SELECT id FROM {LATEST} WHERE day IN ({DATES})) TO 'out' STORED AS DELTA"
    for _ in range(2):
        answer(late, FEED.format("TEXT") + load)
    assert answer(late, "FROM './out' ORDER BY id") == ["1", "3"]


@pytest.mark.parametrize(
    "write",
    [
        "UPDATE t SET kg = (SELECT max(kg) FROM s WHERE s.id = t.id)",
        "MERGE INTO t USING s ON s.id = t.id WHEN MATCHED THEN UPDATE SET kg = s.kg"
        " WHEN NOT MATCHED BY SOURCE THEN UPDATE SET kg = NULL",
        "INSERT OVERWRITE t SELECT t.id, s.kg, t.day FROM t LEFT JOIN s ON s.id = t.id",
    ],
    ids=["update", "merge", "overwrite"],
)
def test_a_missing_day_changes_no_row_of_its_stored_partition(late, write):
    stored = "SELECT id, 1 AS kg, make_date(2027, 1, id) AS day FROM range(1, 4) r(id)"
    rows(in_warehouse(late, f"CREATE TABLE t PARTITIONED BY (day) AS {stored}"))
    write = FEED.format("DATE") + f"CREATE VIEW s AS FROM f WHERE day IN ({DAYS}); {write}"
    assert is_refused(in_warehouse(late, write), "would change day=2027-01-02")
    assert rows(in_warehouse(late, "SELECT kg FROM t")) == ["1", "1", "1"]
    # A day that has no stored rows is not waited for.
    rows(in_warehouse(late, "DELETE FROM t WHERE id = 2"))
    rows(in_warehouse(late, write))
    assert rows(in_warehouse(late, "SELECT kg FROM t")) == ["5", "5"]


@pytest.mark.parametrize(
    "others", ["", pytest.param("OR hub = 'b'", marks=open_bug("loss", "the second day of hub a is gone"))]
)
def test_a_listed_day_of_one_hub_is_waited_for_beside_another_hub(tmp_path, others):
    for id, day, hub in (1, 1, "a"), (3, 2, "b"):
        (path := tmp_path / f"in/day=2027-01-0{day}/hub={hub}").mkdir(parents=True)
        (path / "a.csv").write_text(f"id,kg\n{id},5\n")
    answer(tmp_path, "COPY (SELECT id FROM range(1, 4) r(id)) TO 'out' STORED AS DELTA")
    feed = FEED.format("DATE, hub TEXT").replace("BY (day)", "BY (day, hub)")
    query = f"SELECT id::BIGINT AS id FROM f WHERE hub = 'a' AND day IN ('2027-01-01', '2027-01-02') {others}"
    done = alone(tmp_path, feed + f"COPY ({query}) TO 'out' STORED AS DELTA")
    assert answer(tmp_path, "FROM './out' ORDER BY id") == ["1", "2", "3"], "the second day of hub a is gone"
    assert is_refused(done, "which has no file")


@pytest.mark.parametrize(
    "month", ["2027-01-0", pytest.param("2027010", marks=open_bug("loss", "the second day was set to NULL"))]
)
def test_a_missing_day_is_guarded_where_both_sides_are_text_in_two_spellings(late, month):
    stored = f"SELECT id, 1 AS kg, '{month}' || id AS day FROM range(1, 4) r(id)"
    rows(in_warehouse(late, f"CREATE TABLE t PARTITIONED BY (day) AS {stored}"))
    update = f"UPDATE t SET kg = (SELECT max(kg) FROM f WHERE day IN ({DAYS}) AND f.id = t.id)"
    done = in_warehouse(late, FEED.format("TEXT") + update)
    assert rows(in_warehouse(late, "SELECT kg FROM t WHERE id = 2")) == ["1"], "the second day was set to NULL"
    assert is_refused(done, "would change")
