"""Statements keep their meaning where types meet, or tables of one name."""

import pytest
from harness.command_line import alone, answer, both, in_warehouse, is_refused, rows
from harness.site import exit_code, sql, warehouse


def each(folder, *statements):
    return [rows(in_warehouse(folder, statement)) for statement in statements][-1]


@pytest.mark.parametrize(
    "query",
    [
        "a JOIN b ON a.k = b.k OR (a.k IS NULL AND b.k IS NULL)",
        "a WHERE EXISTS (SELECT 1 FROM b WHERE b.k > a.k)",
    ],
)
def test_a_bigint_beside_a_double_does_not_try_every_pair(tmp_path, query):
    for folder, is_triggered in both(tmp_path):
        with warehouse(folder) as site:
            sql(site, "CREATE TABLE a AS SELECT value AS k FROM range(500000)")
            kind = "DOUBLE" if is_triggered else "BIGINT"
            sql(site, f"CREATE TABLE b AS SELECT value::{kind} AS k FROM range(500000)")
            assert exit_code(site.submit("job", f"SELECT count(*) FROM {query}"), 20) == 0, "it tries every pair"


@pytest.mark.parametrize("bound", ["1700000000123 * 1e6", "1.700000000123e18", "1700000000.123 * 1e9"])
def test_a_bound_in_nanoseconds_keeps_the_row_that_lies_on_it(tmp_path, bound):
    for folder, is_triggered in both(tmp_path):
        since = bound if is_triggered else "1700000000123000000.0"
        assert answer(folder, f"SELECT count(*) FROM (VALUES (1700000000123000000)) v (ns) WHERE ns >= {since}") == [
            "1"
        ]


def test_an_amount_times_a_rate_in_a_view_keeps_its_digits_beside_a_float(tmp_path):
    source = "(VALUES (1000000::DECIMAL(12, 2), 1.2, 0.03125::FLOAT)) v (amount, rate, fee)"
    for folder, is_triggered in both(tmp_path):
        direct = f"SELECT amount * rate + fee FROM {source}"
        in_steps = f"SELECT gross + fee FROM (SELECT amount * rate AS gross, fee FROM {source})"
        assert answer(folder, in_steps if is_triggered else direct) == ["1200000.03125"]


@pytest.mark.parametrize(
    "value",
    [
        "(120.5::DECIMAL(20, 8) * (1 - fee)) * (65000.25::DECIMAL(20, 8) * fx)",
        "12.5::DECIMAL(38, 18) * (1 - fee) * 40.25::DECIMAL(38, 18)",
    ],
)
def test_a_product_of_long_decimals_fails_with_advice_that_works(tmp_path, value):
    query = "WITH r AS (SELECT 0.002{0} AS fee, 0.9216589861751{0} AS fx) SELECT {1} FROM r"
    assert is_refused(alone(tmp_path, query.format("", value)), "::DOUBLE")
    answer(tmp_path, query.format("::DOUBLE", value))


@pytest.mark.parametrize(
    "column, query",
    [
        ("STRUCT<eur DOUBLE>", "SELECT named_struct('eur', amount * fx) FROM v"),
        ("DOUBLE[]", "SELECT array_agg(amount * fx) FROM v"),
        ("DOUBLE", "SELECT amount * 0.921658986175 FROM v UNION ALL SELECT fx FROM v"),
    ],
)
def test_a_rate_still_goes_into_the_doubles_that_the_same_script_made(tmp_path, column, query):
    for folder, is_triggered in both(tmp_path):
        fx = "0.921658986175" + ("" if is_triggered else "::DOUBLE")
        view = f"CREATE VIEW v AS SELECT 250000.55::DECIMAL(12, 2) AS amount, {fx} AS fx"
        each(folder, view, f"CREATE TABLE t (x {column})", f"INSERT INTO t {query}")


def test_a_nightly_append_never_rounds_a_finer_rate(tmp_path):
    load = """CREATE OR APPEND TABLE {} AS WITH r AS (SELECT {} AS rate)
        SELECT value * rate AS fee FROM range(1, 2), r"""
    assert is_refused(in_warehouse(tmp_path, load.format("t", "0.5")), "dialect=2")
    rows(in_warehouse(tmp_path, load.format("t", "0.5"), dialect=2))
    assert is_refused(in_warehouse(tmp_path, load.format("t", "0.25"), dialect=2), "fee does not fit")
    assert each(tmp_path, "FROM t") == ["0.5"]
    # A table that 0.1.0 made of this script has doubles.
    each(tmp_path, load.format("u", "0.5::DOUBLE"), load.format("u", "0.25"))
    assert each(tmp_path, "FROM u ORDER BY fee") == ["0.25", "0.5"]


@pytest.mark.parametrize(
    "table, statement",
    [
        ("sales.orders", "DELETE FROM sales.orders WHERE {}"),
        ("orders", "MERGE INTO orders USING range(9) s ON orders.id = s.value WHEN MATCHED AND {} THEN DELETE"),
    ],
)
def test_a_namesake_in_another_schema_does_not_empty_the_table(tmp_path, table, statement):
    for folder, is_triggered in both(tmp_path):
        each(folder, "CREATE SCHEMA archive", "CREATE SCHEMA sales", "CREATE TABLE archive.orders AS SELECT 2 AS id")
        each(folder, f"CREATE TABLE {table} AS FROM (VALUES (1), (2), (3)) v (id)")
        inner = "archive.orders WHERE archive.orders.id" if is_triggered else "archive.orders a WHERE a.id"
        in_warehouse(folder, statement.format(f"EXISTS (SELECT 1 FROM {inner} = orders.id)"))
        assert each(folder, f"SELECT id FROM {table} WHERE id <> 2 ORDER BY id") == ["1", "3"], "rows are gone"


def test_a_merge_does_not_delete_every_row_for_a_name_that_both_sides_have(tmp_path):
    each(tmp_path, "CREATE TABLE orders AS FROM (VALUES (1), (2), (3)) v (id)")
    merge = 'MERGE INTO orders o USING (SELECT 2 AS "ID") c ON o.id = id WHEN MATCHED THEN DELETE'
    assert "Ambiguous" in in_warehouse(tmp_path, merge).stderr


@pytest.mark.parametrize("change", ["UPDATE fees SET amount = {}", "INSERT OVERWRITE fees SELECT {}, 0 FROM fees"])
def test_a_quotient_that_is_added_to_an_amount_is_not_stored_without_its_cents(tmp_path, change):
    each(tmp_path, "CREATE TABLE fees AS SELECT 10.50::DECIMAL(12, 2) AS amount, 275 AS cents")
    for fee in "cents / 100", "275 / 100":
        assert "quotient of integers" in in_warehouse(tmp_path, change.format(f"amount + {fee}")).stderr, fee
    assert each(tmp_path, change.format("amount + cents // 100"), "SELECT amount FROM fees") == ["12.50"]


def test_the_refusal_of_an_updates_quotient_names_its_column(tmp_path):
    each(tmp_path, "CREATE TABLE fees AS SELECT 10.50::DECIMAL(12, 2) AS amount, 275 AS cents")
    merge = """MERGE INTO fees USING (SELECT 275 AS c) ON c = cents
        WHEN MATCHED THEN UPDATE SET amount = c / 100 WHEN NOT MATCHED THEN INSERT (amount) VALUES (c / 10)"""
    for change, column in ("UPDATE fees SET amount = cents / 100", "cents"), (merge, "c"):
        assert f"(in a use of {column})" in in_warehouse(tmp_path, change).stderr


def test_a_load_of_only_the_new_files_loads_none_twice(tmp_path):
    (tmp_path / "monday.csv").write_text("id,hub\n1,Leeds\n")
    load = "INSERT INTO loaded SELECT id, input_file_name() FROM 'monday.csv' WHERE "
    sound = load + "input_file_name() NOT IN (SELECT source FROM loaded)"
    each(tmp_path, "CREATE TABLE loaded (id BIGINT, source TEXT)", sound)
    in_warehouse(tmp_path, load + "NOT EXISTS (SELECT 1 FROM loaded WHERE source = input_file_name())")
    assert each(tmp_path, "SELECT id FROM loaded") == ["1"]


def test_a_share_from_a_with_query_is_no_percentage_of_zero(tmp_path):
    for factor in "100", "100.0":
        query = f"WITH h AS (SELECT n / 4 AS share FROM (VALUES (3)) v (n)) SELECT round(share * {factor}, 1) FROM h"
        assert "0.0" not in in_warehouse(tmp_path, query).stdout.splitlines(), "the share was cut off"


def test_a_zoned_time_in_a_list_is_stored_as_its_cast_is(tmp_path):
    for folder, is_triggered in both(tmp_path):
        times = "[from_unixtime(0, 'Asia/Tokyo')" + ("]" if is_triggered else "::TIMESTAMP]")
        each(folder, "CREATE TABLE t (clocks TIMESTAMP[])", f"INSERT INTO t SELECT {times}")
        assert each(folder, "SELECT hour(clocks[1]) FROM t") == ["9"], "it went by UTC"


@pytest.mark.parametrize(
    "control, triggered", [("x = id OR x = 0.5", "x IN (id, 0.5)"), ("x >= id AND x <= 1e40", "x BETWEEN id AND 1e40")]
)
def test_a_double_is_compared_exactly_with_a_long_integer_among_floats(tmp_path, control, triggered):
    query = "SELECT count(*) FROM (SELECT 9007199254740993 + value AS id, 9007199254740992::DOUBLE AS x FROM range(1))"
    for folder, is_triggered in both(tmp_path):
        assert answer(folder, f"{query} WHERE {triggered if is_triggered else control}") == ["0"], (
            "the integer was rounded"
        )
