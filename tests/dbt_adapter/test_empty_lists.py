"""A list without items has no say in its column's type."""

import json

from harness.command_line import both
from harness.dbt import Project
from harness.open_bugs import open_bug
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


@open_bug("promise", shows="Unsupported TRY_CAST")
def test_an_empty_list_in_a_file_takes_the_type_of_stored_structs(tmp_path):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select 1 as k, [{'a': 9}] as n")
        (tmp_path / "day.json").write_text('{"k": 2, "n": []}\n')
        project, query = Project(cluster), f"select * from '{tmp_path}/day.json'"
        project.model("m", query, materialized="incremental", on_schema_change="sync_all_columns")
        project.ok("run")
