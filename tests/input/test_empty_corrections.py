"""Corrections that failed to arrive do not choose the rows to delete."""

from harness.command_line import in_warehouse, rows
from harness.open_bugs import open_bug


@open_bug("loss", shows="the row is gone")
def test_a_delete_by_a_corrected_value_fails_without_its_corrections(tmp_path):
    (tmp_path / "empty.csv").touch()
    rows(in_warehouse(tmp_path, "CREATE TABLE kept AS SELECT 1 AS n, 5 AS kg"))
    declared = "CREATE EXTERNAL TABLE t (n BIGINT, kg BIGINT) STORED AS CSV LOCATION 'empty.csv'"
    light = "SELECT k.n FROM kept k LEFT JOIN t USING (n) WHERE coalesce(t.kg, k.kg) < 9"
    in_warehouse(tmp_path, f"{declared}; DELETE FROM kept WHERE n IN ({light})")
    assert rows(in_warehouse(tmp_path, "SELECT count(*) FROM kept")) == ["1"], "the row is gone"
