"""What Spark leaves in a table does not bar Reweave, and what would bar Spark is said."""

import pytest
from harness.delta import commit, copy


def table_with(cluster, table, *features):
    cluster.run(copy("SELECT 1 AS n", table))
    features = ["appendOnly", "invariants", *features]
    commit(table, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 7, "writerFeatures": features}})


def test_a_table_from_which_spark_has_dropped_a_feature_takes_an_append(cluster, tmp_path):
    """That leaves checkpointProtection, which concerns only old checkpoints and the cleaning of the log."""
    table_with(cluster, tmp_path, "checkpointProtection")
    cluster.run(copy("SELECT 2 AS n", tmp_path, mode="append"))
    assert cluster.query(f"SELECT n FROM '{tmp_path}' ORDER BY n").rows["n"].to_pylist() == [1, 2]


def test_row_tracking_is_refused_by_name_before_any_work(cluster, tmp_path):
    table_with(cluster, tmp_path, "rowTracking", "domainMetadata")
    refused = cluster.run(copy("SELECT 2 AS n", tmp_path, mode="append"), code=1)
    assert "rowTracking" in refused.stderr and not refused.events.of("task_started")


@pytest.mark.parametrize("column", ["count(*)", *(f'1 AS "a{sign}b"' for sign in " ,;{}()=\t\n")])
def test_a_column_with_which_spark_cannot_alter_the_table_is_noted(cluster, tmp_path, column):
    assert "Spark" in cluster.run(copy(f"SELECT {column}", tmp_path)).stderr


def test_an_ordinary_column_is_not_noted(cluster, tmp_path):
    assert "Spark" not in cluster.run(copy('SELECT count(*) AS n, 1 AS "größe-1"', tmp_path)).stderr
