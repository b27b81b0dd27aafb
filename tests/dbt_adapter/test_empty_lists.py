"""A list without items has no say in its column's type."""

import json

from harness.command_line import both
from harness.dbt import Project
from harness.site import sql, warehouse


def test_an_empty_list_in_a_file_does_not_make_text_of_stored_numbers(tmp_path):
    for folder, is_empty in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as k, [9, 10] as n")
            (folder / "day.json").write_text(json.dumps({"k": 2, "n": [] if is_empty else [1]}) + "\n")
            project = Project(cluster)
            synced = {"materialized": "incremental", "on_schema_change": "sync_all_columns"}
            project.model("m", f"select * from '{folder}/day.json'", **synced)
            project.dbt("run")
            assert sql(cluster, "select array_max(n) from shop.m where k = 1") == ["10"]


def test_an_empty_list_in_a_file_takes_the_type_of_stored_structs(tmp_path):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select 1 as k, [{'a': 9}] as n")
        (tmp_path / "day.json").write_text('{"k": 2, "n": []}\n')
        project, query = Project(cluster), f"select * from '{tmp_path}/day.json'"
        project.model("m", query, materialized="incremental", on_schema_change="sync_all_columns")
        project.ok("run")
        assert sql(cluster, "select k, n[1].a, array_length(n) from shop.m order by k") == ["1,9,1", "2,,0"]


def test_lists_and_fields_without_values_keep_their_shape_beside_stored_structs(tmp_path):
    stored = "1 as k, [[9]] as n, {'items': [{'a': 9}], 'Ship To': {'zip': 9}, 'sum': 9, 'name': 'x'} as o"
    empty = {"items": [], "Ship To": None, "sum": None, "name": "y"}
    rows = [{"k": 2, "n": [], "o": empty}, {"k": 3, "n": [None], "o": empty | {"items": None}}, {"k": 4}]
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", f"create table shop.m as select {stored}")
        (tmp_path / "day.json").write_text("".join(json.dumps(it) + "\n" for it in rows))
        project, query = Project(cluster), f"select * from '{tmp_path}/day.json'"
        project.model("m", query, materialized="incremental", on_schema_change="sync_all_columns")
        project.ok("run")
        asked = """array_length(n), n[1][1] + o.items[1].a + o."Ship To".zip + o.sum, array_length(o.items), o.name"""
        found = sql(cluster, f"select {asked}, o is null from shop.m order by k")
        assert found == ["1,36,1,x,false", "0,,0,y,false", "1,,,y,false", ",,,,true"]


def test_an_empty_list_inside_a_list_of_structs_takes_the_stored_type(tmp_path):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select [{'parts': [{'a': 9}]}] as n")
        (tmp_path / "day.json").write_text('{"n": [{"parts": []}]}\n')
        project, query = Project(cluster), f"select * from '{tmp_path}/day.json'"
        project.model("m", query, materialized="incremental", on_schema_change="sync_all_columns")
        project.ok("run")
