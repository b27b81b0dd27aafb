"""`ORDER BY ... LIMIT ... OFFSET` far into a wide table, which finds the last key before it reads the other columns."""

import pytest
from answers import Tables
from answers.tables import largest_task

ROWS = 60_000


@pytest.fixture(scope="module")
def tables(tmp_path_factory):
    rows = f"""SELECT i AS id, repeat(md5(i::TEXT), 6) AS text,
        if(i % 50 = 0, i - 30000, 7) AS hot,
        if(i % 20 = 0, NULL, hash(i) % 900)::INT AS holed,
        if(i % 15 = 0, i, NULL) AS sparse,
        ['nan', '-nan', '-0.0', '0.0', NULL, 'inf'][1 + least(i % 20, 5)]::DOUBLE AS x,
        (hash(i) % 5000 / 100)::DECIMAL(9, 2) AS price,
        TIMESTAMPTZ '2027-01-01 00:00:00+00' + to_seconds(i // 7) AS seen
        FROM range({ROWS}) r(i)"""
    return Tables(tmp_path_factory.mktemp("pages")).add("t", rows, rows_per_file=3000)


def check(cluster, tables, rest):
    return tables.check(cluster, f"SELECT id, text FROM t {rest}", ordered=True, task_bytes="400KB")


@pytest.mark.parametrize("key", ["hot", "holed", "sparse", "x", "price", "seen"])
@pytest.mark.parametrize("order", ["NULLS FIRST", "NULLS LAST", "DESC NULLS FIRST", "DESC NULLS LAST"])
def test_a_page_among_ties_nulls_and_odd_floats(cluster, tables, key, order):
    for offset in (2980, 3980, 7000):
        check(cluster, tables, f"ORDER BY {key} {order}, id DESC LIMIT 50 OFFSET {offset}")


@pytest.mark.parametrize("rows", ["id % 2 = 2", "id < 4000", "id < 4020", "id < 4050", "holed > 450"])
def test_a_page_at_or_past_the_end_of_a_filter(cluster, tables, rows):
    check(cluster, tables, f"WHERE {rows} ORDER BY price, id LIMIT 50 OFFSET 4000")


def test_the_wide_columns_are_read_only_up_to_the_page(cluster, tables):
    events = check(cluster, tables, "ORDER BY id LIMIT 50 OFFSET 5000").events
    scan = max(number for number, stage in events.stages().items() if stage["title"].startswith("scan"))
    assert sum(task["rows_in"] for task in events.of("task_finished", stage=scan)) <= 6000


def test_a_hot_tie_at_the_bound_is_still_divided(cluster, tables):
    query = "SELECT id, text FROM t ORDER BY hot, id LIMIT 50 OFFSET 5000"
    assert largest_task(tables.check(cluster, query, ordered=True, task_bytes="100KB")) < ROWS / 2


def test_no_bound_is_sought_above_a_filter_that_leaves_too_few_rows(cluster, tables):
    events = check(cluster, tables, "WHERE holed < 9 ORDER BY price, id LIMIT 5000").events
    assert sum(task["rows_in"] for task in events.of("task_finished")) < 1.5 * ROWS


def test_a_bound_is_sought_above_a_filter_of_row_groups_that_a_sample_misses(cluster, tables):
    events = check(cluster, tables, "WHERE id >= 54000 ORDER BY id LIMIT 50 OFFSET 1000").events
    assert any(stage["title"].endswith("subquery") for stage in events.stages().values())
