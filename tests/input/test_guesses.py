"""No line or value of a file is dropped or changed on a guess."""

import datetime

import pyarrow as pa
from harness.command_line import alone, answer, folder_of, right_or_refused, run
from harness.open_bugs import open_bug
from harness.samples import PLAIN_AMOUNTS
from harness.site import Site

# More rows than the sample of one file has.
PAST_THE_SAMPLE = 12_000


def exported_and_read(folder, values):
    """The values as a query finds them in their own export, or None if that is refused."""
    listed = ", ".join(f"({number}, '{value}')" for number, value in enumerate(values))
    rows(
        run(
            folder,
            f"COPY (SELECT packing FROM (VALUES {listed}) AS t(n, packing) ORDER BY n) TO 'out.csv' STORED AS CSV",
        )
    )
    done = run(folder, "SELECT * FROM 'out.csv'")
    return [line.strip('"') for line in rows(done)] if done.returncode == 0 else None


@open_bug("wrong")
def test_an_exported_column_of_text_reads_back(tmp_path):
    """Reweave's own CSV export of one column reads back as two other columns, and without its first rows, if later
    values have a bar. Five rows become two, with exit 0 and no note. 31a55ce reads that file rightly. `write_text`
    in crates/tables/src/printing/csv.rs quotes only for commas, quotes and line ends. The reader in
    crates/tables/src/text/csv/layout.rs also tries bars, semicolons and tabs, and then takes the true header and
    the first rows for a title.
    """
    plain = ["loose", "bagged", "box/pallet", "box/12", "bag/3"]
    assert exported_and_read(tmp_path, plain) == plain
    barred = [value.replace("/", "|") for value in plain]
    assert exported_and_read(tmp_path, barred) in (barred, None)


@open_bug("wrong")
def test_a_first_row_is_not_dropped_because_one_value_is_its_columns_name(tmp_path):
    """A file without a header starts with `1,SCAN,7`, and its second column is declared as `scan`. That row is dropped
    without a word, although it has numbers where the others do. With `1,DROP,7` the file is refused. Cause:
    crates/tables/src/text/csv/header.rs, `check`, judges no line that has one declared name.
    """

    def count(first):
        where = folder_of(tmp_path, first, {"a.csv": f"1,{first},7\n2,SCAN,8\n3,DROP,9\n"})
        return alone(
            where,
            (
                "CREATE EXTERNAL TABLE t (id INT, scan VARCHAR, kg INT) STORED AS CSV "
                "LOCATION 'a.csv'; SELECT count(*) FROM t"
            ),
        )

    right_or_refused(count("DROP"), ["3"], "has_header")

    right_or_refused(count("SCAN"), ["3"], "has_header")


@open_bug("wrong")
def test_five_thousand_after_the_sample_is_not_read_as_five(tmp_path):
    """In a file with semicolons, `5.000` is refused if the sample has it. After the sample it becomes the integer 5.
    Cause: crates/tables/src/text/inference.rs, `check_points`, sees only the sample, and column.rs, `integer`,
    takes `5.000`.
    """

    def parcels_of_york(name, rows_before):
        where = folder_of(tmp_path, name, {"a.csv": "hub;parcels\n" + "Leeds;7\n" * rows_before + "York;5.000\n"})
        return alone(where, "SELECT parcels FROM 'a.csv' WHERE hub = 'York'")

    right_or_refused(parcels_of_york("early", 5), ["5000"], "5.000")

    right_or_refused(parcels_of_york("late", PAST_THE_SAMPLE), ["5000"], "5.000")


@open_bug("wrong")
def test_one_na_does_not_turn_off_the_check_of_points(tmp_path):
    """In a file with semicolons, a column of `1.500` and `750` is refused. With one `NA` in it, it is read, and its sum
    is 751.5. Cause: crates/tables/src/text/inference.rs, `check_points`, looks only at columns that became doubles.
    """

    def total(name, missing):
        where = folder_of(tmp_path, name, {"a.csv": f"hub;parcels\nLeeds;1.500\nYork;750\nPorto;{missing}\n"})
        return alone(where, "SELECT sum(TRY_CAST(parcels AS DOUBLE)) FROM 'a.csv'")

    right_or_refused(total("empty", ""), ["2250.0"], "1.500")

    right_or_refused(total("na", "NA"), ["2250.0"], "1.500")


@open_bug("wrong")
def test_one_column_that_starts_with_null_keeps_its_header_and_rows(tmp_path):
    """Reweave exports one column named `Tracking number` whose first value is NULL. Reading that file takes the header
    for a title and the next value for the header, so two of five rows vanish without a note. Cause:
    crates/tables/src/text/csv/header.rs, `under_wide_title`, takes a blank line for a gap even in a table of one
    column.
    """

    def round_trip(name, nulls):
        where, values = folder_of(tmp_path, name), "(NULL), ('JD0146'), ('940011'), ('940012'), ('940013')"
        answer(
            where,
            (
                f"""COPY (SELECT v AS "Tracking number" FROM (VALUES {values}) t(v) ORDER BY 1 DESC NULLS {nulls}) """
                f"""TO 'a.csv' STORED AS CSV"""
            ),
        )
        return alone(where, "SELECT count(*) FROM 'a.csv'")

    right_or_refused(round_trip("last", "LAST"), ["5"], "skip_rows")

    right_or_refused(round_trip("first", "FIRST"), ["5"], "skip_rows")


@open_bug("wrong")
def test_at_time_zone_does_not_shift_a_late_json_time_with_an_offset_twice(tmp_path):
    """If the sample's times have no zone, a later `12:00:00+09:00` is moved to UTC, and AT TIME ZONE then moves it
    again: 03:00 UTC becomes 18:00 the day before. With that line in the sample the query is refused. Cause:
    crates/tables/src/text/mod.rs, `Rows::new`, sets `is_guessed_zoneless` only for CSV.
    """

    def hour_in_utc(name, lines_before):
        text = (
            '{"id":1,"seen":"2027-01-25T10:00:00"}\n' * lines_before + '{"id":2,"seen":"2027-01-25T12:00:00+09:00"}\n'
        )
        query = (
            "SELECT CAST(date_part('epoch', seen AT TIME ZONE 'Asia/Tokyo') AS BIGINT) // 3600 % 24 "
            "FROM 'a.json' WHERE id = 2"
        )
        return alone(folder_of(tmp_path, name, {"a.json": text}), query)

    right_or_refused(hour_in_utc("early", 5), ["3"], "seen holds times in UTC")

    right_or_refused(hour_in_utc("late", PAST_THE_SAMPLE), ["3"], "seen")


@open_bug("wrong")
def test_null_value_and_null_regex_both_count(tmp_path):
    """With both options, `null_regex` is ignored without a word, and its fields are values. Cause:
    crates/tables/src/text_options.rs, `set`, keeps both in one field.
    """
    where = folder_of(tmp_path, "in", {"a.csv": "id,hub\n1,Leeds\n2,NA\n3,--\n"})
    query = (
        "CREATE EXTERNAL TABLE t (id INT, hub VARCHAR) STORED AS CSV "
        "LOCATION 'a.csv' OPTIONS ({}); SELECT count(hub) FROM t"
    )
    assert answer(where, query.format("'null_regex' 'NA|-+'")) == ["1"]

    right_or_refused(alone(where, query.format("'null_value' 'NA', 'null_regex' '-+'")), ["1"], "null_")


@open_bug("wrong")
def test_durations_of_two_units_outside_the_sample_are_not_mixed(tmp_path):
    """A declared table samples four files. If those lack a column of durations, the others' units are never compared,
    and one second is 1,000 in one row and 1,000,000,000 in the next. Cause: crates/tables/src/columnar/mod.rs,
    `check_duration_units`, passes any path that the sample lacks.
    """

    def different_waits(name, places):
        files = {f"{number}.parquet": pa.table({"id": [number]}) for number in range(10)}
        for number, unit in zip(places, ["ms", "ns"], strict=False):
            files[f"{number}.parquet"] = pa.table(
                {"id": [number], "wait": pa.array([datetime.timedelta(seconds=1)], pa.duration(unit))}
            )
        query = (
            "CREATE EXTERNAL TABLE t (id INT, wait BIGINT) STORED AS PARQUET "
            "LOCATION '*.parquet'; SELECT count(DISTINCT wait) FROM t"
        )
        return alone(folder_of(tmp_path, name, files), query)

    right_or_refused(different_waits("sampled", [3, 4]), ["1"], "wait")

    right_or_refused(different_waits("unsampled", [4, 5]), ["1"], "wait")


def first_rows_of_a_long_value(tmp_path, queries):
    """Runs the queries on a sound CSV file in a bucket, whose last value has many lines that look like rows."""
    text = "id,note\n" + "1,ok\n" * 60_000 + '2,"pasted:\n' + "-1,inner\n" * 500_000 + 'end"\n'
    folder_of(tmp_path, "s3/input", {"a.csv": text})
    table = "CREATE EXTERNAL TABLE t (id INT, note VARCHAR) STORED AS CSV LOCATION 's3://input/a.csv';"
    with Site(tmp_path) as cluster:
        cluster.s3("input")
        return [
            run(tmp_path, table + query, "--workers", 2, "--memory", "1GiB", env=cluster.env, task_bytes=100_000)
            for query in queries
        ]


@open_bug("wrong")
def test_a_limit_does_not_give_a_line_from_inside_a_quoted_value(tmp_path):
    """In a bucket, a LIMIT tries pieces from the middle of a file, and returns a line inside a long quoted value as a
    row. Without the LIMIT the job is refused. Cause: crates/planner/src/scan_limit.rs, `enough_rows`, tries tasks
    that `spread_over_stores` has reordered, so the piece that has the open quote never runs.
    """
    whole, limited = first_rows_of_a_long_value(tmp_path, ["FROM t WHERE id < 0", "FROM t WHERE id < 0 LIMIT 1"])
    right_or_refused(whole, [], "a.csv")

    right_or_refused(limited, [], "a.csv")


@open_bug("wrong")
def test_sixteen_bytes_of_text_do_not_become_a_uuid(tmp_path):
    """A Parquet column of 16 fixed bytes that is no UUID, declared VARCHAR, gives 50415243-454c-... for
    PARCEL0000000001. DuckDB gives the text, and 15 bytes are refused. Cause: crates/tables/src/types.rs, `adapt`,
    takes any 16 bytes for a UUID.
    """

    def read(code):
        where = folder_of(
            tmp_path, code, {"a.parquet": pa.table({"code": pa.array([code.encode()], pa.binary(len(code)))})}
        )
        return alone(where, "CREATE EXTERNAL TABLE t (code VARCHAR) STORED AS PARQUET LOCATION 'a.parquet'; FROM t")

    right_or_refused(read("PARCEL000000001"), ["PARCEL000000001"], "column code")

    right_or_refused(read("PARCEL0000000001"), ["PARCEL0000000001"], "column code")


@open_bug("promise")
def test_declaring_only_a_folders_column_leaves_the_others_out(tmp_path):
    """A table that declares only `day`, without PARTITIONED BY, gets all the files' columns if folders name `day`.
    Cause: crates/tables/src/pin/mod.rs, `infer`, takes a table without stored columns for an inferred one.
    """
    query = "CREATE EXTERNAL TABLE t (day DATE) STORED AS PARQUET LOCATION 'in'; SELECT DISTINCT * FROM t"
    table = pa.table({"id": [1, 2], "day": [datetime.date(2027, 1, 4)] * 2})
    assert answer(folder_of(tmp_path, "flat", {"in/a.parquet": table}), query) == ["2027-01-04"]

    right_or_refused(
        alone(folder_of(tmp_path, "folders", {"in/day=2027-01-04/a.parquet": table}), query), ["2027-01-04"], "day"
    )


@open_bug("promise")
def test_lines_that_end_in_a_carriage_return_are_read(tmp_path):
    """A CSV file with the line ends of Excel's "CSV (Macintosh)" is refused, though it has one reading and DuckDB reads
    it. Cause: crates/tables/src/text/lines.rs cuts only at line feeds, and csv/layout.rs, `decide`, refuses the
    rest.
    """
    query = "SELECT sum(id) FROM 'a.csv'"
    assert answer(folder_of(tmp_path, "lf", {"a.csv": PLAIN_AMOUNTS}), query) == ["6"]

    assert answer(folder_of(tmp_path, "cr", {"a.csv": PLAIN_AMOUNTS.replace("\n", "\r")}), query) == ["6"]
