"""One commit puts a table in the place of a view, or the reverse."""

from harness.users import Shared


def test_a_rename_replaces_only_the_kind_that_it_names_and_only_its_users_own(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("bo", "CREATE VIEW his AS SELECT 0 AS n")
        for made in "TABLE t AS SELECT 1", "TABLE u AS SELECT 2", "VIEW v AS SELECT 3", "VIEW w AS SELECT 4":
            cluster.do("ada", f"CREATE {made} AS n")
        for statement, reason in [
            ("TABLE t RENAME TO v", "already exists"),
            ("TABLE t RENAME TO u REPLACE VIEW", "already exists"),
            ("TABLE v RENAME TO u REPLACE VIEW", "already exists"),
            ("VIEW v RENAME TO w REPLACE TABLE", "already exists"),
            ("TABLE t RENAME TO his REPLACE VIEW", " bo"),
        ]:
            assert reason in cluster.by("ada", f"ALTER {statement}").stderr, statement
        cluster.do("ada", "ALTER TABLE t RENAME TO v REPLACE VIEW", "ALTER VIEW w RENAME TO u REPLACE TABLE")
        assert [cluster.do("ada", f"FROM {it}") for it in ("his", "v", "u")] == [["0"], ["1"], ["4"]]
