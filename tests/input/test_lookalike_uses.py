"""Over inferred text, a query gives the answer of the typed column or names the cause."""

import re
from urllib.parse import unquote

import deltalake
import pyarrow.parquet as pq
import pytest
from harness.command_line import alone, answer, both, folder_of, is_refused, right_or_refused, rows, run, sorted_answer
from harness.open_bugs import open_bug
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
    results = "a + b, b + a, a - b, b - a, a * b, b * a, a / b, b / a, a % b, b % a, -b"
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


@open_bug("wrong", shows="in place of")
@pytest.mark.parametrize("values", [["Rs. 9", "Rs. 10"], ["\uff19", "\uff11\uff10"], ["-0:15", "-0:05", "0:10"]])
def test_more_numbers_do_not_go_by_the_alphabet(tmp_path, values):
    """No reading knows these spellings, so the column counts as ordinary text or as codes."""
    right_or_refused(in_order(tmp_path, "in", *values), list(map(str, range(len(values)))), "inferred as text")


@open_bug("wrong", shows="in place of")
def test_a_list_of_structs_does_not_part_two_spellings(tmp_path):
    """The check of groups reaches no text within a list of structs or a map."""
    (tmp_path / "a.json").write_text('{"v": [{"day": "25/01/2027"}]}\n{"v": [{"day": "2027-01-25"}]}\n')
    right_or_refused(alone(tmp_path, "SELECT 1 FROM 'a.json' GROUP BY v"), ["1"], "inferred as text")


@open_bug("wrong", shows="in place of")
def test_quoted_integers_are_still_checked_in_an_existing_column(tmp_path):
    """A column that exists gains no note."""
    (tmp_path / "a.json").write_text('{"v": "9"}\n{"v": "10"}\n')
    for statement in ["CREATE TABLE t (v TEXT)", "INSERT INTO t FROM 'a.json'"]:
        answer(tmp_path, statement, *WAREHOUSE)
    right_or_refused(alone(tmp_path, "SELECT max(v) FROM t", *WAREHOUSE), ["10"], "inferred as text")


LOAD = "COPY ({}) TO 't' STORED AS DELTA PARTITIONED BY ({}) OPTIONS ('mode' 'overwrite_partitions')"


def test_overwriting_partitions_does_not_mind_the_spelling_in_another_shops_partition(tmp_path):
    for folder, is_same_day in both(tmp_path):
        (folder / "uk.csv").write_text("shop,day,n\nuk,25/01/2027,1\n")
        (folder / "de.csv").write_text(f"shop,day,n\nde,{25 if is_same_day else 26}.01.2027,2\n")
        for file in "uk.csv", "de.csv":
            answer(folder, LOAD.format(f"FROM '{file}'", "shop, day"))
        assert sorted_answer(folder, "SELECT n FROM './t'") == ["1", "2"]


@open_bug("wrong", shows="in place of")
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
