"""A folder in which a COPY has failed takes one in any other format."""

import pytest
from harness.open_bugs import open_bug

IS_KEPT = open_bug("promise", shows="it holds")


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("CSV", "PARQUET"),
        pytest.param("PARQUET", "DELTA", marks=IS_KEPT),
        pytest.param("DELTA", "PARQUET", marks=IS_KEPT),
    ],
)
def test_a_failed_copy_does_not_keep_its_folder_from_another_format(cluster, tmp_path, first, second):
    copy = f"COPY (SELECT 10 // (value - {{}}) AS n FROM range(3)) TO '{tmp_path}/out' STORED AS {{}}"
    cluster.run(copy.format(1, first), code=1)
    cluster.run(copy.format(9, second))
