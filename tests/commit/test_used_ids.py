"""A warehouse remembers which of its tables an id has committed to, though no cluster does."""

import pytest
from harness import run_local


@pytest.fixture
def run(tmp_path):
    def run(statement, *flags, **how):
        return run_local(tmp_path, statement, arguments=["--warehouse", tmp_path / "house", *flags], **how)

    for table in "ab":
        run(f"CREATE TABLE {table} (n INT)")
    return run


@pytest.mark.parametrize("first", ["INSERT INTO a VALUES (1)", "CREATE TABLE c AS SELECT 1 AS n", "CREATE SCHEMA s"])
def test_an_id_is_refused_for_another_table_of_the_warehouse(run, first):
    run(first, id="monday")
    for other in ["INSERT INTO b VALUES (1)", "CREATE TABLE d AS SELECT 1 AS n", "DROP TABLE b"]:
        assert "has already committed" in run(other, id="monday", code=2).stderr
    run(first, id="monday")
    assert run("FROM b").rows.num_rows == 0


def test_an_id_that_has_failed_may_go_to_another_table_but_not_back(run):
    run("INSERT INTO a SELECT CAST('x' || value AS INT) FROM range(2)", id="monday", code=1)
    run("INSERT INTO b VALUES (1)", "--retry", id="monday")
    run("INSERT INTO a VALUES (1)", "--retry", id="monday", code=2)
