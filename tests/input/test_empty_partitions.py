"""A day's failed download does not erase that day, and hinders no write to other days."""

from pathlib import Path

import pytest
from harness.command_line import folder_of, in_warehouse, is_refused, rows
from harness.open_bugs import open_bug

FEED = "CREATE EXTERNAL TABLE feed (id BIGINT, day DATE) STORED AS CSV LOCATION 'in/' PARTITIONED BY (day);"
INFERRED = "CREATE EXTERNAL TABLE feed STORED AS CSV LOCATION 'in/';"
REPLACE = "INSERT INTO t REPLACE WHERE day = '{day}'"
WRITES = [
    REPLACE + " WITH p AS (SELECT DATE '{day}' AS d) SELECT feed.* FROM feed JOIN p ON day = d",
    REPLACE + " FROM feed WHERE day = (SELECT max(day) FROM t WHERE day <= '{day}')",
    REPLACE + " FROM feed WHERE day IN (SELECT DATE '{day}')",
    "DELETE FROM t WHERE day = '{day}' AND NOT EXISTS (SELECT 1 FROM feed WHERE feed.day = t.day AND feed.id = t.id)",
    "DELETE FROM t WHERE day = '{day}' AND id NOT IN (SELECT id FROM feed WHERE day = (SELECT DATE '{day}'))",
]


def load_and_fail(folder: Path, text: str = "", layout: str = "PARTITIONED BY (day)") -> None:
    folder_of(folder, "in", {"day=2027-01-08/a.csv": "id\n1\n", "day=2027-01-09/a.csv": "id\n2\n"})
    rows(in_warehouse(folder, f"{FEED} CREATE TABLE t {layout} AS FROM feed"))
    folder_of(folder, "in", {"day=2027-01-09/a.csv": text})


def stored(folder: Path) -> list[str]:
    return rows(in_warehouse(folder, "SELECT id FROM t ORDER BY id"))


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("feed, text", [(FEED, ""), (FEED, "error,token expired\n"), (INFERRED, "")])
def test_a_days_failed_download_is_noticed_if_the_day_is_no_constant(
    tmp_path: Path, write: str, feed: str, text: str
) -> None:
    load_and_fail(tmp_path, text)
    assert is_refused(in_warehouse(tmp_path, feed + write.format(day="2027-01-09")), "day=2027-01-09/a.csv")
    assert stored(tmp_path) == ["1", "2"]


@pytest.mark.parametrize("write", WRITES)
def test_an_empty_day_hinders_no_write_to_another(tmp_path: Path, write: str) -> None:
    load_and_fail(tmp_path)
    rows(in_warehouse(tmp_path, FEED + write.format(day="2027-01-08")))
    assert stored(tmp_path) == ["1", "2"]


def test_a_day_that_was_always_empty_may_be_loaded_again(tmp_path: Path) -> None:
    folder_of(tmp_path, "in", {"day=2027-01-08/a.csv": "id\n1\n", "day=2027-01-09/a.csv": ""})
    rebuild = "CREATE OR REPLACE TABLE t PARTITIONED BY (day) AS FROM feed"
    for write in [rebuild, *WRITES[::2], rebuild]:
        rows(in_warehouse(tmp_path, FEED + write.format(day="2027-01-09")))
    assert stored(tmp_path) == ["1"]


def test_a_day_may_be_replaced_with_empty_corrections_or_by_a_vouched_file(tmp_path: Path) -> None:
    load_and_fail(tmp_path)
    corrected = " SELECT coalesce(feed.id, t.id) AS id, t.day FROM t LEFT JOIN feed USING (day) WHERE t.day = '{day}'"
    rows(in_warehouse(tmp_path, FEED + (REPLACE + corrected).format(day="2027-01-09")))
    assert stored(tmp_path) == ["1", "2"]
    folder_of(tmp_path, "in", {"day=2027-01-09/_SUCCESS": ""})
    rows(in_warehouse(tmp_path, FEED + WRITES[0].format(day="2027-01-09")))
    assert stored(tmp_path) == ["1"]


@open_bug("loss", shows="rows are gone")
@pytest.mark.parametrize(
    "layout, day", [("", "'2027-01-09'"), ("PARTITIONED BY (day)", "(SELECT max(day) FROM t)")], ids=["flat", "latest"]
)
def test_a_days_failed_download_is_noticed_if_the_write_names_no_partition(
    tmp_path: Path, layout: str, day: str
) -> None:
    load_and_fail(tmp_path, layout=layout)
    is_fed = "EXISTS (SELECT 1 FROM feed WHERE feed.day = t.day AND feed.id = t.id)"
    in_warehouse(tmp_path, f"{FEED} DELETE FROM t WHERE day = {day} AND NOT {is_fed}")
    assert stored(tmp_path) == ["1", "2"], "rows are gone"


TODAY = "SELECT id FROM feed WHERE day = '2027-01-09'"
DELETE = "DELETE FROM t WHERE day = '2027-01-09' AND"


def after_empty_day(folder: Path, write: str) -> list[str]:
    folder_of(folder, "in", {"day=2027-01-08/a.csv": "id\n1\n2\n", "day=2027-01-09/a.csv": "id\n2\n3\n"})
    rows(in_warehouse(folder, f"{FEED} CREATE TABLE t PARTITIONED BY (day) AS FROM feed"))
    rows(in_warehouse(folder, FEED + write))
    folder_of(folder, "in", {"day=2027-01-09/a.csv": ""})
    in_warehouse(folder, FEED + write)
    return stored(folder)


@pytest.mark.parametrize(
    "write",
    [
        f"{DELETE} id IN (SELECT id FROM feed EXCEPT {TODAY})",
        f"{DELETE} id IN (SELECT id FROM feed WHERE day = (SELECT DATE '2027-01-08')) AND id NOT IN ({TODAY})",
        "INSERT INTO t REPLACE WHERE day = '2027-01-09' "
        f"FROM t WHERE day = '2027-01-09' AND id NOT IN (SELECT id FROM feed EXCEPT {TODAY})",
    ],
)
def test_a_second_scan_of_the_feed_does_not_excuse_a_days_empty_download(tmp_path: Path, write: str) -> None:
    assert after_empty_day(tmp_path, write) == ["1", "2", "2", "3"]


@open_bug("loss", shows="rows are gone")
@pytest.mark.parametrize(
    "write",
    [
        "MERGE INTO t USING feed f ON t.id = f.id AND t.day = f.day "
        "WHEN NOT MATCHED BY SOURCE AND t.day = '2027-01-09' THEN DELETE",
        f"{DELETE} id IN (SELECT id FROM feed GROUP BY id HAVING max(day) < '2027-01-09')",
    ],
    ids=["by source", "last seen"],
)
def test_an_edit_that_reads_all_days_notices_its_own_days_empty_download(tmp_path: Path, write: str) -> None:
    assert after_empty_day(tmp_path, write) == ["1", "2", "2", "3"], "rows are gone"
