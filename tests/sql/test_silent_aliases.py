"""A word is never silently an alias."""

import duckdb
from harness.command_line import command, rows, run
from harness.open_bugs import open_bug


@open_bug("wrong")
def test_an_interval_of_two_quarters_is_not_two_seconds(tmp_path):
    """`day + INTERVAL 2 QUARTERS` adds two seconds, without a word, if it is selected without an alias. An INSERT
    stores that. DuckDB adds six months. The same goes for `DECADES` and `CENTURIES`. The parser lacks these words,
    and takes them for the column's alias. `refuse_bare_units` in sql/src/script.rs looks only at numbers without
    INTERVAL, and the arm for `Expr::Interval` in sql/src/dialect/spellings.rs lets a bare number pass as seconds.
    """
    for unit in ["QUARTER", "QUARTERS"]:
        query = f"SELECT signed + INTERVAL 2 {unit} FROM (VALUES (TIMESTAMP '2027-01-04 10:00')) AS t (signed)"
        script = f"CREATE OR REPLACE TABLE leases (ends TIMESTAMP); INSERT INTO leases {query}; SELECT ends FROM leases"
        done = command("sql", "--workers", 1, "--warehouse", tmp_path / "depot", "--format", "csv", "-c", script)
        if unit == "QUARTER" or done.returncode == 0:
            assert rows(done) == [duckdb.sql(query).fetchone()[0].isoformat()]


@open_bug("wrong")
def test_text_that_goes_on_in_the_next_line_is_not_cut_beside_a_column_named_options(tmp_path):
    """After the word `options`, text that goes on in the next line's quotes loses its second part, which becomes an
    alias. DuckDB joins the parts, and without that word Reweave refuses them. `refuse_continued_text` in
    sql/src/script.rs stops looking at the first OPTIONS, even if that is a column.
    """
    for column in ["extras", "options"]:
        query = f"SELECT {column}, 'Held at '\n  'customs' FROM (VALUES (1)) AS t ({column})"
        assert duckdb.sql(query).fetchall() == [(1, "Held at customs")]
        done = run(tmp_path, query)
        assert done.returncode != 0 or rows(done) == ["1,Held at customs"], column
