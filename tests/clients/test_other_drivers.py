"""What two drivers that the suite does not have send by themselves."""

import psycopg
import pytest
from harness.open_bugs import open_bug
from harness.postgres import run, served

# As it connects.
ADBC = """SELECT oid, typname, typreceive, typbasetype, typrelid, typarray FROM pg_catalog.pg_type
          WHERE (typreceive != 0 OR typsend != 0) AND typtype != 'r' AND typreceive::TEXT != 'array_recv'"""
# As its pool takes a connection back.
ASYNCPG = "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;"


@open_bug("promise", "No field named typreceive|Invalid function 'pg_advisory_unlock_all'", psycopg.Error)
@pytest.mark.parametrize(
    "control, statement",
    [("SELECT oid, typname, typarray FROM pg_catalog.pg_type", ADBC), ("RESET ALL", ASYNCPG)],
    ids=["adbc", "asyncpg"],
)
def test_a_drivers_own_statement_is_answered(tmp_path, control, statement):
    with served(tmp_path, workers=1) as cluster:
        run(cluster, control)
        run(cluster, statement)
