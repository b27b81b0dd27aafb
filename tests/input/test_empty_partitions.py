"""A day whose download has failed, or whose folder is missing, does not erase the stored day."""

import shutil
from pathlib import Path

import pyarrow as pa
import pytest
from harness.command_line import folder_of, in_warehouse, is_refused, rows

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


def test_an_empty_day_hinders_no_write_whose_constants_leave_it_out(tmp_path: Path) -> None:
    load_and_fail(tmp_path)
    folder_of(tmp_path, "in", {"all.done": ""})
    rows(in_warehouse(tmp_path, FEED + (REPLACE + " FROM feed WHERE day = '{day}'").format(day="2027-01-08")))
    assert stored(tmp_path) == ["1", "2"]


def test_a_day_may_be_replaced_by_a_vouched_file(tmp_path: Path) -> None:
    load_and_fail(tmp_path)
    folder_of(tmp_path, "in", {"day=2027-01-09/_SUCCESS": ""})
    rows(in_warehouse(tmp_path, FEED + WRITES[0].format(day="2027-01-09")))
    assert stored(tmp_path) == ["1"]


@pytest.mark.parametrize(
    "format, content, write",
    [
        ("JSON", '{"id": 1}', "INSERT OVERWRITE t PARTITION (day = '2027-01-09') SELECT id FROM feed WHERE {}"),
        ("CSV", "id\n1\n", "DELETE FROM t WHERE {0} AND id NOT IN (SELECT id FROM feed WHERE {0})"),
        ("PARQUET", pa.table({"id": [1]}), "INSERT INTO t REPLACE WHERE {0} FROM feed WHERE {0}"),
    ],
    ids=["json", "csv", "parquet"],
)
def test_a_day_whose_folder_is_missing_is_guarded_like_one_whose_file_is_empty(tmp_path, format, content, write):
    feed, write = FEED.replace("CSV", format), write.format("day = '2027-01-09'")
    days = folder_of(tmp_path, "in", {"day=2027-01-08/a": content, "day=2027-01-09/a": content})
    rows(in_warehouse(tmp_path, f"{feed} CREATE TABLE t PARTITIONED BY (day) AS FROM feed"))
    shutil.rmtree(days / "day=2027-01-09")
    # These were left by the writers of other days.
    folder_of(days, ".", {"_SUCCESS": "", "day=2027-01-08/_SUCCESS": "", "_temporary/day=2027-01-09/_SUCCESS": ""})
    assert is_refused(in_warehouse(tmp_path, feed + write), "have no file")
    assert stored(tmp_path) == ["1", "1"]
    if format == "PARQUET":
        feed = feed.replace(";", " OPTIONS ('may_be_empty' 'true');")
    else:
        folder_of(days, "day=2027-01-09", {"_SUCCESS": ""})
    rows(in_warehouse(tmp_path, feed + write))
    assert stored(tmp_path) == ["1"]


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
