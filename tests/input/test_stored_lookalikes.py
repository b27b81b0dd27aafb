"""Inferred text is still checked once it has been stored."""

from harness.command_line import alone, answer, both, folder_of, right_or_refused, rows, run
from harness.samples import GROUPED_AMOUNTS, WAREHOUSE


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


def test_text_that_a_merge_stores_is_still_checked(tmp_path):
    (tmp_path / "in.csv").write_text("id,day\n1,25/01/2027\n2,03/02/2027\n")
    answer(tmp_path, "CREATE TABLE t (id BIGINT, day TEXT, plain TEXT)", *WAREHOUSE)
    insert = "INSERT VALUES (s.id, s.day, CAST(s.day AS VARCHAR))"
    answer(tmp_path, f"MERGE INTO t USING 'in.csv' AS s ON t.id = s.id WHEN NOT MATCHED THEN {insert}", *WAREHOUSE)
    assert answer(tmp_path, "SELECT max(plain) FROM t", *WAREHOUSE) == ["25/01/2027"]
    for statement in ["SELECT max(day) FROM t", "DELETE FROM t WHERE day >= '03/02/2027'"]:
        assert "inferred as text" in alone(tmp_path, statement, *WAREHOUSE).stderr
    assert answer(tmp_path, "SELECT count(*) FROM t", *WAREHOUSE) == ["2"]
