"""Over inferred text, a query gives the answer of the typed column or names the cause."""

import re
from urllib.parse import unquote

import deltalake
import pyarrow.parquet as pq
import pytest
from harness.command_line import (
    alone,
    answer,
    both,
    folder_of,
    in_warehouse,
    is_refused,
    right_or_refused,
    rows,
    run,
    sorted_answer,
)
from harness.samples import GROUPED_AMOUNTS, PLAIN_AMOUNTS, WAREHOUSE

CHAIN = """
WITH RECURSIVE chain(id, amount) AS (
    SELECT 0::BIGINT, '0,00'
    UNION ALL
    SELECT bills.id, bills.amount FROM chain JOIN 'bills.csv' bills ON bills.id = chain.id + 1 {test})
SELECT max(id) FROM chain"""


def test_an_outer_join_keeps_its_unmatched_rows_under_a_test_of_text_that_looks_like_numbers(tmp_path):
    (tmp_path / "orders.csv").write_text("id\n1\n2\n3\n4\n")
    script = "SELECT id FROM 'orders.csv' LEFT JOIN 'payments.csv' USING (id) WHERE amount IS NULL ORDER BY id"
    for other in ["8", "NA"]:
        (tmp_path / "payments.csv").write_text(f"id,amount\n1,5\n2,7\n8,6\n9,{other}\n")
        done = run(tmp_path, script)
        assert is_refused(done, "inferred as text") or rows(done) == ["3", "4"]


def test_an_edit_finds_the_rows_that_an_outer_join_leaves_unmatched(tmp_path):
    (tmp_path / "payments.csv").write_text("id,amount\n1,5\n2,7\n8,6\n9,NA\n")
    unpaid = "(SELECT id FROM t LEFT JOIN 'payments.csv' USING (id) WHERE amount IS NULL)"
    for edit in [
        f"DELETE FROM t WHERE id IN {unpaid}",
        f"MERGE INTO t USING {unpaid} AS u ON t.id = u.id WHEN MATCHED THEN DELETE",
    ]:
        answer(tmp_path, "CREATE OR REPLACE TABLE t AS FROM (VALUES (1), (2), (3)) AS v (id)", *WAREHOUSE)
        answer(tmp_path, edit, *WAREHOUSE)
        assert answer(tmp_path, "SELECT id FROM t ORDER BY id", *WAREHOUSE) == ["1", "2"]


def test_the_functions_that_count_as_strict_give_null_for_any_null(tmp_path):
    results = "a + b, b + a, a - b, b - a, a * b, b * a, a // b, b // a, a % b, b % a, -b"
    pairs = "(VALUES (0, NULL), (1, NULL), (1, 1)) AS v (a, b)"
    assert answer(tmp_path, f"SELECT count(coalesce({results})) FROM {pairs}") == ["1"]


def write_days(folder, last):
    (folder / "loads.csv").write_text(f"id,day\n1,25/01/2027\n2,26/01/2027\n3,{last}\n")


def test_a_window_does_not_part_two_spellings_of_one_day(tmp_path):
    script = "SELECT id FROM 'loads.csv' QUALIFY row_number() OVER (PARTITION BY day ORDER BY id DESC) = 1 ORDER BY id"
    for last in ["25/01/2027", "2027-01-25"]:
        write_days(tmp_path, last)
        done = run(tmp_path, script)
        assert is_refused(done, "inferred as text") or rows(done) == ["2", "3"]


def write_amounts(folder, *amounts):
    (folder / "bills.csv").write_text("id,amount\n" + "".join(f'{n},"{it}"\n' for n, it in enumerate(amounts, 1)))


def test_the_greatest_struct_does_not_go_by_the_alphabet(tmp_path):
    script = "SELECT most.id FROM (SELECT max({'amount': amount, 'id': id}) AS most FROM 'bills.csv')"
    for greatest in ["9,75", "100,00"]:
        write_amounts(tmp_path, "9,50", greatest, "8,25")
        done = run(tmp_path, script)
        assert is_refused(done, "inferred as text") or rows(done) == ["2"]


def test_a_round_of_a_recursion_does_not_go_by_the_alphabet(tmp_path):
    script = CHAIN.format(test="WHERE chain.amount < '50,00'")
    for first in ["1,50", "9,50"]:
        write_amounts(tmp_path, first, "10,25", "20,00")
        done = run(tmp_path, script)
        assert is_refused(done, "inferred as text") or rows(done) == ["3"]


def column_of_delta(path, name):
    files = deltalake.DeltaTable(path).get_add_actions().column("path").to_pylist()
    return sorted(value for file in files for value in pq.ParquetFile(path / unquote(file)).read()[name].to_pylist())


def test_replace_where_does_not_delete_an_earlier_day_by_the_alphabet(tmp_path):
    def replace_february(name, january, thirteenth, fourteenth):
        where = folder_of(
            tmp_path,
            name,
            {
                "old.csv": f"day,n\n{january},1\n{thirteenth},2\n",
                "new.csv": f"day,n\n{thirteenth},20\n{fourteenth},30\n",
            },
        )
        answer(where, "COPY (FROM 'old.csv') TO 'daily' STORED AS DELTA PARTITIONED BY (day)")
        done = alone(
            where,
            f"COPY (FROM 'new.csv') TO 'daily' STORED AS DELTA OPTIONS ('replace_where' 'day >= ''{thirteenth}''')",
        )
        return done, column_of_delta(where / "daily", "n")

    done, left = replace_february("iso", "2027-01-25", "2027-02-13", "2027-02-14")
    assert (done.returncode, left) == (0, [1, 20, 30])

    done, left = replace_february("local", "25/01/2027", "13/02/2027", "14/02/2027")
    assert left == ([1, 20, 30] if done.returncode == 0 else [1, 2])


def test_replace_where_does_not_cast_a_partition_that_its_guard_excludes(tmp_path):
    condition = "day <> ''unknown'' AND CAST(day AS DATE) >= DATE ''2027-01-04''"
    old = "FROM (VALUES ('unknown', 1), ('2027-01-04', 2)) AS v (day, n)"
    answer(tmp_path, f"COPY ({old}) TO 'daily' STORED AS DELTA PARTITIONED BY (day)")
    new = "SELECT '2027-01-04' AS day, 3 AS n"
    answer(tmp_path, f"COPY ({new}) TO 'daily' STORED AS DELTA OPTIONS ('replace_where' '{condition}')")
    assert column_of_delta(tmp_path / "daily", "n") == [1, 3]


def follow_the_advice(tmp_path, name, values):
    """`values` has each text's number. Where the error for their order spells out casts, one of them must give
    those numbers.
    """
    where = folder_of(
        tmp_path, name, {"a.csv": "id;v\n" + "".join(f"{number};{text}\n" for number, text in enumerate(values))}
    )
    refused = alone(where, "SELECT id FROM 'a.csv' ORDER BY v")
    assert "inferred as text" in refused.stderr
    answers = {
        cast: alone(where, f"SELECT {cast} FROM 'a.csv' ORDER BY id")
        for cast in re.findall(r"^  (.*CAST.*)", refused.stderr, re.MULTILINE)
    }
    answers = {cast: list(map(float, rows(done))) for cast, done in answers.items() if done.returncode == 0}
    assert not answers or list(values.values()) in answers.values(), answers
    return answers


def test_the_cast_that_an_error_advises_keeps_an_exponent(tmp_path):
    assert follow_the_advice(tmp_path, "plain", {"9,5": 9.5, "120,25": 120.25, "1500000": 1.5e6})

    follow_the_advice(tmp_path, "exponent", {"9,5": 9.5, "120,25": 120.25, "1,5E+06": 1.5e6})
    follow_the_advice(tmp_path, "stray", {"9.50": 9.5, "1,250.50": 1250.5, "100,25": 100.25})


def test_count_does_not_take_a_late_na_for_a_value(tmp_path):
    def count(amounts):
        lines = "".join(f'{number},"{1000 + number:,}.50"\n' for number in range(amounts))
        return alone(
            folder_of(tmp_path, str(amounts), {"a.csv": f"id,amount\n{lines}{amounts},NA\n"}),
            "SELECT count(amount) FROM 'a.csv'",
        )

    right_or_refused(count(500), ["500"], "amount")

    right_or_refused(count(1500), ["1500"], "amount")


def test_a_window_does_not_split_a_day_that_has_two_spellings(tmp_path):
    query = "SELECT id FROM '*.csv' QUALIFY row_number() OVER (PARTITION BY day ORDER BY id DESC) = 1"
    files = {"a.csv": "id,day\n1,2027-01-25\n", "b.csv": "id,day\n2,2027-01-25\n"}
    assert answer(folder_of(tmp_path, "same", files), query) == ["2"]

    mixed = folder_of(tmp_path, "mixed", files | {"b.csv": "id,day\n2,25/01/2027\n"})
    right_or_refused(alone(mixed, "SELECT max(id) FROM '*.csv' GROUP BY day"), ["2"], "inferred as text")
    right_or_refused(alone(mixed, query), ["2"], "inferred as text")


def test_the_greatest_struct_of_grouped_amounts_does_not_go_by_the_alphabet(tmp_path):
    query = "SELECT max({'amount': amount, 'id': id})['id'] FROM 'a.csv'"
    assert answer(folder_of(tmp_path, "plain", {"a.csv": PLAIN_AMOUNTS}), query) == ["2"]

    right_or_refused(alone(folder_of(tmp_path, "grouped", {"a.csv": GROUPED_AMOUNTS}), query), ["2"], "amount")


def in_order(tmp_path, name, *values):
    """Gives the places of the values in the file, sorted by the values."""
    text = "id,v\n" + "".join(f"{number},{value}\n" for number, value in enumerate(values))
    return alone(folder_of(tmp_path, name, {"a.csv": text}), "SELECT id FROM 'a.csv' ORDER BY v")


def test_times_with_a_zone_outside_the_list_do_not_go_by_the_alphabet(tmp_path):
    right_or_refused(
        in_order(tmp_path, "cet", "25/01/2027 09:30 CET", "13/02/2027 09:30 CET"), ["0", "1"], "inferred as text"
    )

    right_or_refused(
        in_order(tmp_path, "ist", "25/01/2027 09:30 IST", "13/02/2027 09:30 IST"), ["0", "1"], "inferred as text"
    )


def test_times_in_different_named_zones_are_not_ordered_by_their_clocks(tmp_path):
    right_or_refused(
        in_order(tmp_path, "offsets", "2027-01-25 11:00:00 -0500", "2027-01-25 10:00:00 -0800"),
        ["0", "1"],
        "inferred as text",
    )

    right_or_refused(
        in_order(tmp_path, "names", "2027-01-25 11:00:00 EST", "2027-01-25 10:00:00 PST"),
        ["0", "1"],
        "inferred as text",
    )


def test_text_in_a_list_of_structs_is_refused_only_where_it_decides_an_order(tmp_path):
    (tmp_path / "a.json").write_text('{"n": 1, "items": [{"p": "9.50"}]}\n{"n": 2, "items": [{"p": "19.50"}]}\n')
    assert answer(tmp_path, "SELECT n FROM (SELECT DISTINCT * FROM 'a.json') ORDER BY n, items") == ["1", "2"]
    for query in ["FROM 'a.json' ORDER BY items", "SELECT array_sort(items) FROM 'a.json'"]:
        assert is_refused(alone(tmp_path, query), "inferred as text"), query


def test_overwriting_partitions_does_not_leave_a_day_in_two_spellings(tmp_path):
    load = "COPY (FROM 'a.csv') TO 't' STORED AS DELTA PARTITIONED BY (day) OPTIONS ('mode' 'overwrite_partitions')"
    for n, day in enumerate(["25/01/2027", "25/01/2027", "25.01.2027"]):
        (tmp_path / "a.csv").write_text(f"day,n\n{day},{n}\n")
        assert is_refused(alone(tmp_path, load), "inferred as text") == ("." in day)
    assert column_of_delta(tmp_path / "t", "n") == [1]


@pytest.mark.parametrize("values", [["Rs. 9", "Rs. 10"], ["\uff19", "\uff11\uff10"], ["-0:15", "-0:05", "0:10"]])
def test_more_numbers_do_not_go_by_the_alphabet(tmp_path, values):
    right_or_refused(in_order(tmp_path, "in", *values), list(map(str, range(len(values)))), "inferred as text")


def test_a_list_of_structs_does_not_part_two_spellings(tmp_path):
    (tmp_path / "a.json").write_text('{"v": [{"day": "25/01/2027"}]}\n{"v": [{"day": "2027-01-25"}]}\n')
    right_or_refused(alone(tmp_path, "SELECT 1 FROM 'a.json' GROUP BY v"), ["1"], "inferred as text")


LOAD = "COPY ({}) TO 't' STORED AS DELTA PARTITIONED BY ({}) OPTIONS ('mode' 'overwrite_partitions')"


def test_overwriting_partitions_does_not_mind_the_spelling_in_another_shops_partition(tmp_path):
    for folder, is_same_day in both(tmp_path):
        (folder / "uk.csv").write_text("shop,day,n\nuk,25/01/2027,1\n")
        (folder / "de.csv").write_text(f"shop,day,n\nde,{25 if is_same_day else 26}.01.2027,2\n")
        for file in "uk.csv", "de.csv":
            answer(folder, LOAD.format(f"FROM '{file}'", "shop, day"))
        assert sorted_answer(folder, "SELECT n FROM './t'") == ["1", "2"]


def test_overwriting_partitions_heeds_the_note_of_the_table(tmp_path):
    for folder, is_respelled in both(tmp_path):
        (folder / "a.csv").write_text("day,n\n25/01/2027,1\n")
        answer(folder, LOAD.format("FROM 'a.csv'", "day"))
        day = "2027-01-25" if is_respelled else "25/01/2027"
        done = alone(folder, LOAD.format(f"SELECT '{day}' AS day, 2 AS n", "day"))
        right_or_refused(done if done.returncode else alone(folder, "SELECT sum(n) FROM './t'"), ["2"], "inferred")


def test_times_with_different_offsets_from_gmt_are_not_ordered_by_their_clocks(tmp_path):
    """They are 06:00, 08:00 and 13:00 in UTC."""
    for folder, has_offsets in both(tmp_path):
        zones = ["GMT+5", "GMT+1", "GMT-5"] if has_offsets else ["PKT", "CET", "EST"]
        lines = [f"{n},25 Jan 2027 {time} {zones[n]}\n" for n, time in enumerate(["11:00", "09:00", "08:00"])]
        (folder / "a.csv").write_text("n,v\n" + "".join(lines))
        right_or_refused(alone(folder, "SELECT n FROM 'a.csv' ORDER BY v"), ["0", "1", "2"], "inferred as text")


@pytest.mark.parametrize("day", ["25 Jan 2027", "25/01/2027", "2027-01-25"])
@pytest.mark.parametrize("zone", ["GMT+{}", "(UTC+0{}:00)"])
def test_an_offset_counts_only_where_it_differs(tmp_path, day, zone):
    late, early, western = (f"{day} {hour}:00 {zone.format(offset)}" for hour, offset in [(11, 5), (10, 5), (10, 1)])
    assert rows(in_order(tmp_path, "same", late, early)) == ["1", "0"]
    right_or_refused(in_order(tmp_path, "mixed", late, western), ["0", "1"], "inferred as text")


def test_overwriting_partitions_minds_the_spelling_in_the_same_shops_partition(tmp_path):
    for day in "25/01/2027", "25.01.2027":
        (tmp_path / "a.csv").write_text(f"shop,day,n\nuk,{day},1\n")
        done = alone(tmp_path, LOAD.format("FROM 'a.csv'", "shop, day"))
        assert is_refused(done, "inferred as text") == ("." in day)


def test_overwriting_partitions_minds_two_columns_that_are_respelled_at_once(tmp_path):
    for partition in "25/01/2027,9:30", "25.01.2027,9:30 AM":
        (tmp_path / "a.csv").write_text(f"day,hour,n\n{partition},1\n")
        done = alone(tmp_path, LOAD.format("FROM 'a.csv'", "day, hour"))
        assert is_refused(done, "inferred as text") == ("." in partition)


@pytest.mark.parametrize(
    "value", ["[{'day': v, 'word': 'a'}]", "map(['k'], [v])", "map([v], [1])", "{'a': [{'b': [v]}]}"]
)
def test_nested_text_is_grouped_unless_a_value_has_two_spellings(tmp_path, value):
    for folder, is_respelled in both(tmp_path):
        (folder / "a.csv").write_text(f"v\n25/01/2027\n26/01/2027\n{'2027-01-25' if is_respelled else '25/01/2027'}\n")
        for query in [
            "SELECT count(*) FROM (SELECT DISTINCT x FROM t)",
            "SELECT count(DISTINCT x) FROM t",
            "SELECT array_length(array_distinct(array_agg(x))) FROM t",
        ]:
            done = alone(folder, f"WITH t AS (SELECT {value} AS x FROM 'a.csv') {query}")
            assert is_refused(done, "inferred as text") if is_respelled else rows(done) == ["2"], query


def test_a_cell_that_was_too_narrow_is_not_passed_over_unless_the_query_names_it(tmp_path):
    (tmp_path / "a.csv").write_text("day,n\n2027-01-25,1\n########,2\n2027-01-24,4\n")
    total = "SELECT sum(n) FROM 'a.csv' WHERE "
    for query in (
        total + "day = '2027-01-25'",
        total + "TRY_CAST(day AS DATE) > '2027-01-24'",
        "SELECT max(day) FROM 'a.csv'",
    ):
        assert is_refused(alone(tmp_path, query), "too narrow"), query
    for test in [
        "nullif(day, '########') = '2027-01-25'",
        "day = '2027-01-25' AND day NOT LIKE '#%'",
        "TRY_CAST(nullif(day, '########') AS DATE) > '2027-01-24'",
    ]:
        assert answer(tmp_path, total + test) == ["1"]


INFERRED = "was inferred as text"
DAYS = "1,25/01/2027\n2,03/02/2027\n3,02/03/2027\n"


def check_order(tmp_path, control, triggered):
    """Each list is in the order of its values."""
    for name, values in ("control", control), ("triggered", triggered):
        right_or_refused(in_order(tmp_path, name, *(f'"{it}"' for it in values)), ["0", "1", "2"], INFERRED)


def test_a_new_column_that_is_empty_in_the_sample_is_still_checked(tmp_path):
    for folder, is_triggered in both(tmp_path):
        undelivered = "".join(f"{n},\n" for n in range(10, 300_000))
        (folder / "a.csv").write_text("id,delivered\n" + (undelivered + DAYS if is_triggered else DAYS + undelivered))
        rows(in_warehouse(folder, "CREATE TABLE t AS FROM 'a.csv'"))
        done = in_warehouse(folder, "DELETE FROM t WHERE delivered < '2027-02-01'")
        assert done.returncode == 0 or INFERRED in done.stderr
        assert rows(in_warehouse(folder, "SELECT id FROM t WHERE id IN (2, 3) ORDER BY id")) == ["2", "3"]


@pytest.mark.parametrize(
    "query, expected",
    [
        ("SELECT id FROM 'a.csv' ORDER BY {key}", ["1", "2", "3"]),
        ("SELECT DISTINCT ON (id > 0) id FROM 'a.csv' ORDER BY id > 0, {key} DESC", ["3"]),
    ],
)
def test_a_sort_by_a_function_of_inferred_text_is_checked(tmp_path, query, expected):
    for folder, is_triggered in both(tmp_path):
        (folder / "a.csv").write_text("id,day\n" + DAYS)
        function = "CREATE FUNCTION clean(x VARCHAR) RETURNS VARCHAR RETURN trim(x);"
        script = function + query.format(key="clean(day)" if is_triggered else "trim(day)")
        right_or_refused(alone(folder, script), expected, INFERRED)


@pytest.mark.parametrize("form", ["01/25/2027 {} {}", "Jan 25, 2027 @ {}:30 {}", "Jan 25, 2027 | {}:30 {}"])
def test_the_afternoon_does_not_come_before_the_morning(tmp_path, form):
    hours = [("09", "AM"), ("11", "AM"), ("01", "PM")]
    check_order(tmp_path, *([it.format(*hour) for hour in hours] for it in ["01/25/2027 {}:00 {}", form]))


@pytest.mark.parametrize("form", ["{}:00:00{}", "2027-01-25T{}:00:00{}:00[{}]", "25/01/2027 {}:00 ({}:00)"])
def test_more_times_with_offsets_are_not_ordered_by_their_clocks(tmp_path, form):
    times = [("11", "+05", "Asia/Karachi"), ("09", "+01", "Europe/Paris"), ("08", "-05", "America/New_York")]
    check_order(tmp_path, *([it.format(*time) for time in times] for it in ["25/01/2027 {}:00 GMT{}", form]))


@pytest.mark.parametrize(
    "time, table", [("date_trunc('hour', seen)", "'a.json'"), ("(seen + INTERVAL 1 DAY)", "'a.json'"), ("seen", "t")]
)
def test_a_json_time_in_utc_is_not_taken_for_a_local_one(tmp_path, time, table):
    for folder, is_triggered in both(tmp_path):
        (folder / "a.json").write_text('{"seen": "2027-01-04T10:00:00Z"}\n')
        rows(in_warehouse(folder, "CREATE TABLE t AS FROM 'a.json'"))
        value, source = (time, table) if is_triggered else ("seen", "'a.json'")
        query = f"SELECT extract(hour FROM {value} AT TIME ZONE 'Europe/Berlin') FROM {source}"
        right_or_refused(in_warehouse(folder, query), ["11"], "holds times in UTC")


def test_zones_that_come_after_an_empty_sample_are_not_ordered_by_their_clocks(tmp_path):
    for folder, is_triggered in both(tmp_path):
        empty = "0,\n" * (300_000 if is_triggered else 1)
        (folder / "a.csv").write_text(f"id,at\n{empty}1,2027-01-25 11:00 EST\n2,2027-01-25 10:00 PST\n")
        right_or_refused(alone(folder, "SELECT max(at) FROM 'a.csv'"), ["2027-01-25 10:00 PST"], INFERRED)


@pytest.mark.parametrize("form", ["{}:00-{}:30", "25/01/2027 {}:00 - {}:30", "{}:00:00-{}:30:00", "2027-01-25 {} AM"])
def test_ranges_and_mornings_that_are_in_order_are_sorted(tmp_path, form):
    assert rows(in_order(tmp_path, "in", form.format(11, 11), form.format(10, 10))) == ["1", "0"]


@pytest.mark.parametrize("operator", ["EXCEPT", "EXCEPT ALL"])
@pytest.mark.parametrize("before", ["", "4,,\n", "4,NA,NA\n"], ids=["no rows", "no values", "a word"])
def test_except_inferred_text_leaves_numbers_and_times_in_their_order(tmp_path, operator, before):
    today = "1,9,2027-01-04 09:00:00\n2,10,2027-01-04 10:00:00\n3,100,2027-01-05 00:00:00\n"
    folder_of(tmp_path, ".", {"today.csv": f"id,amount,seen\n{today}", "before.csv": f"id,amount,seen\n{before}"})
    new = f"(FROM 'today.csv' {operator} FROM 'before.csv')"
    assert answer(tmp_path, f"SELECT count(*) FROM {new}") == ["3"]
    rows(in_warehouse(tmp_path, f"CREATE TABLE new AS FROM {new}"))
    for source in new, "new":
        for query, expected in [
            ("SELECT max(amount) FROM {}", ["100"]),
            ("SELECT count(*) FROM {} WHERE seen > '2027-01-04T09:30'", ["2"]),
        ]:
            right_or_refused(in_warehouse(tmp_path, query.format(source)), expected, "inferred as text")


def test_declared_text_keeps_the_alphabets_order_after_an_except(tmp_path):
    (tmp_path / "before.csv").write_text("code\n")
    assert answer(tmp_path, "FROM (VALUES ('9'), ('10')) EXCEPT FROM 'before.csv' ORDER BY 1") == ["10", "9"]


@pytest.mark.parametrize("source", ["'t.csv'", "(FROM 't.csv')", "'t.csv' WHERE id > 0"])
def test_text_by_a_cast_keeps_the_alphabets_order_after_an_except(tmp_path, source):
    folder_of(tmp_path, ".", {"t.csv": "id\n9\n10\n", "gone.csv": "id\n1\n2\nNA\n"})
    query = f"SELECT CAST(id AS VARCHAR) AS id FROM {source} EXCEPT SELECT trim(id) FROM 'gone.csv' ORDER BY 1"
    assert answer(tmp_path, query) == ["10", "9"]
