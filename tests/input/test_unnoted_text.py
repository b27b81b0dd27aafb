"""Added text needs its note even where its sample or its bounds do not show that."""

import json

from deltalake import DeltaTable
from harness.command_line import both, in_warehouse, rows

DECLARE = "CREATE TABLE t (n BIGINT, v TEXT)"


def save(folder, *values):
    (folder / "a.json").write_text("".join(json.dumps({"n": n, "v": it}) + "\n" for n, it in enumerate(values)))


def do(folder, *statements):
    return [rows(in_warehouse(folder, statement)) for statement in statements][-1]


def test_added_amounts_are_checked_although_their_bounds_are_whole(tmp_path):
    for folder, is_on in both(tmp_path):
        save(folder, "$1", "$10.50", "$250.75", "$9" if is_on else "$9.00")
        do(folder, DECLARE, "INSERT INTO t SELECT n, replace(v, '$', '') FROM 'a.json'")
        in_warehouse(folder, "DELETE FROM t WHERE v < '5.00'")
        assert do(folder, "SELECT count(*) FROM t WHERE n > 0") == ["3"], f"triggered: {is_on}"


def test_added_amounts_are_checked_although_their_sample_is_whole(tmp_path):
    for folder, is_on in both(tmp_path):
        save(folder, *["9"] * (200_000 if is_on else 5), "10.50", "250.75")
        do(folder, DECLARE, "INSERT INTO t FROM 'a.json'")
        in_warehouse(folder, "DELETE FROM t WHERE v < '5.00'")
        assert do(folder, "SELECT count(*) FROM t WHERE v LIKE '%.%'") == ["2"], f"triggered: {is_on}"


def test_a_day_that_a_function_has_spelled_is_not_loaded_twice(tmp_path):
    for folder, is_on in both(tmp_path):
        save(folder, "25/01/2027" if is_on else "25.01.2027")
        day = "replace(v, '/', '.')" if is_on else "v"
        do(folder, DECLARE + " PARTITIONED BY (v)", f"INSERT INTO t SELECT n, {day} FROM 'a.json'")
        in_warehouse(folder, "INSERT OVERWRITE t PARTITION (v) SELECT 5, '2027-01-25'")
        assert do(folder, "SELECT count(*) FROM t") == ["1"], f"triggered: {is_on}"


def test_versions_that_a_function_has_spelled_keep_their_own_partitions(tmp_path):
    save(tmp_path, "v1.1")
    do(tmp_path, DECLARE + " PARTITIONED BY (v)", "INSERT INTO t SELECT n, replace(v, 'v', '') FROM 'a.json'")
    assert do(tmp_path, "INSERT OVERWRITE t PARTITION (v) SELECT 5, '1.10'", "SELECT count(*) FROM t") == ["2"]


def test_others_read_the_statistics_of_a_file_with_a_fraction(tmp_path):
    save(tmp_path, "$1", "$10.50", "$9")
    do(tmp_path, "COPY (SELECT n, replace(v, '$', '') AS v FROM 'a.json') TO './out' STORED AS DELTA")
    table = DeltaTable(tmp_path / "out")
    table.create_checkpoint()
    assert table.get_add_actions(flatten=True).column("max.v").to_pylist() == ["9"]
    assert do(tmp_path, "SELECT v FROM './out' WHERE n = 1") == ["10.50"]
