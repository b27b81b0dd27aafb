"""Queries that are refused although they are sound."""

import psycopg
import pytest
from harness.conversation import answer
from harness.open_bugs import open_bug
from harness.postgres import connect, served


@open_bug("promise", "it is refused")
@pytest.mark.parametrize("value", ["coalesce($1, 'none')", "CASE WHEN n = 1 THEN $1 ELSE 'x' END"])
def test_a_text_that_looks_like_an_instant_is_stored_in_a_column_of_text(tmp_path, value):
    with served(tmp_path) as cluster, connect(cluster, cursor_factory=psycopg.RawCursor) as session:
        session.execute("CREATE TABLE t AS SELECT 1 AS n, 'a' AS s")
        assert answer(session, f"UPDATE t SET s = {value}", "2027-01-04T12:00:00Z") == []
        assert answer(session, f"UPDATE t SET s = {value}", "2027-01-04T12:00:00+02:00") == [], "it is refused"
