"""Inferred text is still checked once it has been stored."""

from harness.command_line import alone, answer, both, folder_of, right_or_refused, rows, run
from harness.open_bugs import open_bug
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


@open_bug("wrong")
def test_text_that_looks_like_dates_is_still_checked_after_an_export_to_parquet(tmp_path):
    """After a CSV file is exported to Parquet, the latest of 25/01/2027, 03/02/2027 and 14/03/2027 is 25/01/2027, with
    exit 0. The CSV file refuses that query, as do its copies in Delta, CSV and JSON. `prepare` in
    crates/sql/src/lib.rs gives `prepare_export` the plain schema, and not `lookalikes::offered_columns`, so the
    file lacks the key `reweave.inferred_text`.
    """
    text = "id,day\n1,25/01/2027\n2,03/02/2027\n3,14/03/2027\n"
    for place, form in ("table/", "DELTA"), ("out.parquet", "PARQUET"):
        assert after_a_copy(tmp_path, text, place, form, "SELECT max(day) FROM '{}'") in (["14/03/2027"], None), form


@open_bug("wrong")
def test_dates_in_text_are_still_checked_in_an_existing_column(tmp_path):
    """Inferred dates such as 25/01/2027 are inserted into an existing text column. `max` then gives January, and not
    February. Cause: `note` in functions/src/lookalikes/stored.rs reaches only a column that the job makes.
    """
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


@open_bug("wrong")
def test_text_that_a_copy_stored_as_parquet_is_still_checked(tmp_path):
    """After `COPY (FROM 'a.csv') TO 'a.parquet'`, 9.50 is greater than 1,250.50. After a COPY to a Delta table that
    query is refused. Cause: crates/tables/src/output/export writes no `reweave.inferred_text`, and columnar/mod.rs,
    `infer`, reads none.
    """
    where = folder_of(tmp_path, "in", {"a.csv": GROUPED_AMOUNTS})

    def greatest(location, form):
        done = alone(where, f"COPY (FROM 'a.csv') TO '{location}' STORED AS {form}")
        return done if done.returncode else alone(where, f"SELECT id FROM '{location}' ORDER BY amount DESC LIMIT 1")

    right_or_refused(greatest("./t", "DELTA"), ["2"], "amount")

    right_or_refused(greatest("a.parquet", "PARQUET"), ["2"], "amount")


@open_bug("wrong")
def test_a_table_that_is_made_with_limit_0_still_checks_its_text(tmp_path):
    """`CREATE TABLE t AS FROM 'a.csv' LIMIT 0` makes a column without its note, so after an INSERT 9.50 is greater than
    1,250.50. With a filter that passes no row the note is kept. Cause: crates/sql/src/lib.rs asks `has_lookalikes`
    of the optimized plan, which has no scan left.
    """

    def greatest(name, ending):
        where = folder_of(tmp_path, name, {"a.csv": GROUPED_AMOUNTS})
        warehouse = ["--warehouse", where / "warehouse"]
        answer(where, f"CREATE TABLE t AS FROM 'a.csv' {ending}", *warehouse)
        done = alone(where, "INSERT INTO t FROM 'a.csv'", *warehouse)
        return done if done.returncode else alone(where, "SELECT id FROM t ORDER BY amount DESC LIMIT 1", *warehouse)

    right_or_refused(greatest("filter", "WHERE id < 0"), ["2"], "amount")

    right_or_refused(greatest("limit", "LIMIT 0"), ["2"], "amount")
