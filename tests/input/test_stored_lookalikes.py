"""Inferred text is still checked once it has been stored."""

import pytest
from harness.command_line import alone, answer, both, folder_of, is_refused, right_or_refused, rows, run
from harness.open_bugs import open_bug
from harness.samples import GROUPED_AMOUNTS, WAREHOUSE
from harness.users import Shared


def after_a_copy(folder, text, place, form, question):
    """Copies a CSV file's rows to the place, and asks about them there. Returns None if the export or the question
    is refused.
    """
    (folder / "in.csv").write_text(text)
    copied = run(folder, f"COPY (FROM 'in.csv') TO '{place}' STORED AS {form}")
    assert copied.returncode == 0 or form != "DELTA", copied.stderr
    done = run(folder, question.format(place))
    return rows(done) if done.returncode == 0 else None


def test_text_that_looks_like_dates_is_still_checked_after_an_export_to_parquet(tmp_path):
    text = "id,day\n1,25/01/2027\n2,03/02/2027\n3,14/03/2027\n"
    for place, form in ("table/", "DELTA"), ("out.parquet", "PARQUET"):
        assert after_a_copy(tmp_path, text, place, form, "SELECT max(day) FROM '{}'") in (["14/03/2027"], None), form


@open_bug("wrong", shows="25/01/2027")
def test_dates_in_text_are_still_checked_in_an_existing_column(tmp_path):
    for folder, exists in both(tmp_path):
        (folder / "in.csv").write_text("id,day\n1,25/01/2027\n2,03/02/2027\n")
        load = (
            ["CREATE TABLE t (id BIGINT, day TEXT)", "INSERT INTO t FROM 'in.csv'"]
            if exists
            else ["CREATE TABLE t AS FROM 'in.csv'"]
        )
        if all(alone(folder, statement, *WAREHOUSE).returncode == 0 for statement in load):
            done = alone(folder, "SELECT max(day) FROM t", *WAREHOUSE)
            assert done.returncode in (1, 2) or rows(done) == ["03/02/2027"]


def test_text_that_a_copy_stored_as_parquet_is_still_checked(tmp_path):
    where = folder_of(tmp_path, "in", {"a.csv": GROUPED_AMOUNTS})

    def greatest(location, form):
        done = alone(where, f"COPY (FROM 'a.csv') TO '{location}' STORED AS {form}")
        return done if done.returncode else alone(where, f"SELECT id FROM '{location}' ORDER BY amount DESC LIMIT 1")

    right_or_refused(greatest("./t", "DELTA"), ["2"], "amount")

    right_or_refused(greatest("a.parquet", "PARQUET"), ["2"], "amount")


def test_a_table_that_is_made_with_limit_0_still_checks_its_text(tmp_path):
    def greatest(name, ending):
        where = folder_of(tmp_path, name, {"a.csv": GROUPED_AMOUNTS})
        warehouse = ["--warehouse", where / "warehouse"]
        answer(where, f"CREATE TABLE t AS FROM 'a.csv' {ending}", *warehouse)
        done = alone(where, "INSERT INTO t FROM 'a.csv'", *warehouse)
        return done if done.returncode else alone(where, "SELECT id FROM t ORDER BY amount DESC LIMIT 1", *warehouse)

    right_or_refused(greatest("filter", "WHERE id < 0"), ["2"], "amount")

    right_or_refused(greatest("limit", "LIMIT 0"), ["2"], "amount")


@open_bug("wrong", shows="assert 'inferred as text' in")
def test_text_that_a_merge_stores_is_still_checked(tmp_path):
    (tmp_path / "in.csv").write_text("id,day\n1,25/01/2027\n2,03/02/2027\n")
    answer(tmp_path, "CREATE TABLE t (id BIGINT, day TEXT, plain TEXT)", *WAREHOUSE)
    insert = "INSERT VALUES (s.id, s.day, CAST(s.day AS VARCHAR))"
    answer(tmp_path, f"MERGE INTO t USING 'in.csv' AS s ON t.id = s.id WHEN NOT MATCHED THEN {insert}", *WAREHOUSE)
    assert answer(tmp_path, "SELECT max(plain) FROM t", *WAREHOUSE) == ["25/01/2027"]
    for statement in ["SELECT max(day) FROM t", "DELETE FROM t WHERE day >= '03/02/2027'"]:
        assert "inferred as text" in alone(tmp_path, statement, *WAREHOUSE).stderr
    assert answer(tmp_path, "SELECT count(*) FROM t", *WAREHOUSE) == ["2"]


def do(folder, *statements):
    return [answer(folder, statement, *WAREHOUSE) for statement in statements][-1]


def test_an_insert_of_no_rows_by_another_user_does_not_widen_the_owners_delete(tmp_path):
    with Shared(tmp_path) as site:
        site.up()
        (tmp_path / "input/a.csv").write_text("id,ref\n9,3:16\n")
        for table, value in ("control", "CAST(ref AS VARCHAR)"), ("triggered", "ref"):
            site.do(
                "ada",
                f"CREATE TABLE {table} (id BIGINT, ref TEXT)",
                f"INSERT INTO {table} VALUES (1, '1:10'), (2, '01:10'), (3, '1:10:00'), (4, 'preface')",
                f"GRANT INSERT ON {table} TO bo",
            )
            site.do("bo", f"INSERT INTO {table} SELECT id, {value} FROM 'input/a.csv' WHERE id < 0")
            site.do("ada", f"DELETE FROM {table} WHERE ref = '1:10'")
            assert site.do("ada", f"SELECT id FROM {table} ORDER BY id") == ["2", "3", "4"], table


def test_one_small_file_does_not_break_the_queries_of_a_declared_column_of_words(tmp_path):
    for folder, is_triggered in both(tmp_path):
        (folder / "new.csv").write_text(f"id,title\n4,{'12' if is_triggered else 'Twelve'} Monkeys\n")
        do(
            folder,
            "CREATE TABLE films (id BIGINT, title TEXT)",
            "INSERT INTO films VALUES (1, 'Zulu'), (2, 'Alien'), (3, 'Heat')",
            "INSERT INTO films FROM 'new.csv'",
        )
        assert do(folder, "SELECT max(title) FROM films") == ["Zulu"]


def test_rows_that_a_load_filters_out_do_not_stop_the_next_daily_load(tmp_path):
    for folder, is_triggered in both(tmp_path):
        (folder / "bad.csv").write_text(f"n,day\n1,{46412 if is_triggered else 'soon'}\n2,NA\n")
        do(
            folder,
            "CREATE TABLE t (n BIGINT, day TEXT) PARTITIONED BY (day)",
            "INSERT INTO t VALUES (1, '2027-01-25')",
            "INSERT INTO t FROM 'bad.csv' WHERE length(day) = 10",
            "INSERT OVERWRITE t PARTITION (day = '2027-01-26') SELECT 2",
        )
        assert do(folder, "SELECT n FROM t WHERE day = '2027-01-25'") == ["1"]


@open_bug("loss", shows=r"\['2'\] == \['3'\]")
@pytest.mark.parametrize(
    ("first", "later", "bound"),
    [
        (["2027-01-20", "NA"], ["03/02/2027", "02/03/2027", "25/03/2027"], "03/02/2027"),
        (["5", "NA"], ["9,50", "1.250", "2,75"], "2,00"),
    ],
)
def test_a_later_file_is_not_checked_by_the_readings_of_the_first(tmp_path, first, later, bound):
    """No later value is less than the bound."""
    for folder, is_triggered in both(tmp_path):
        for name, values in ("first", first), ("later", later):
            (folder / f"{name}.csv").write_text("id;v\n" + "".join(f"{n};{it}\n" for n, it in enumerate(values)))
        earlier = ["INSERT INTO t FROM 'first.csv'"] * is_triggered
        do(folder, "CREATE TABLE t (id BIGINT, v TEXT)", *earlier, "INSERT OVERWRITE t FROM 'later.csv'")
        done = alone(folder, f"DELETE FROM t WHERE v < '{bound}'", *WAREHOUSE)
        assert done.returncode == 0 or is_refused(done, "inferred as text")
        assert do(folder, "SELECT count(*) FROM t") == ["3"]


@open_bug("loss", shows="2 March was deleted")
def test_a_later_file_is_not_checked_by_the_note_of_the_file_that_made_the_table(tmp_path):
    """The note is written once, with the readings of that file's sample."""
    (tmp_path / "first.csv").write_text("id,v\n0,2027-01-20\n1,NA\n")
    (tmp_path / "later.csv").write_text("id,v\n0,03/02/2027\n1,02/03/2027\n2,25/03/2027\n")
    do(tmp_path, "CREATE TABLE t AS FROM 'first.csv'", "INSERT OVERWRITE t FROM 'later.csv'")
    done = alone(tmp_path, "DELETE FROM t WHERE v < '03/02/2027'", *WAREHOUSE)
    assert done.returncode == 0 or is_refused(done, "inferred as text")
    assert do(tmp_path, "SELECT count(*) FROM t") == ["3"], "2 March was deleted"
