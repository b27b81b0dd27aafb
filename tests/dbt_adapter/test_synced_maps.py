"""Under `sync_all_columns` the table follows the model's columns, also where they hold a map."""

import pytest
from harness.dbt import Project
from harness.open_bugs import open_bug
from harness.site import sql, warehouse


def case(name, stored, model, question, error):
    return pytest.param(stored, model, question, id=name, marks=open_bug("promise", f"(?s)the map is refused.*{error}"))


CASES = [
    case("new_column", "1 as k", "2 as k, BOX as v", "sum(v['a'])", "found: <"),
    case("new_field", "{'m': BOX} as v", "{'m': BOX, 'n': 1} as v", "sum(v.n)", "in the table, but Struct"),
    case("null_value", "BOX as v", "EMPTY_BOX as v", "sum(v['a'])", "in the table, but Map"),
]


@pytest.mark.parametrize("stored, model, question", CASES)
def test_sync_all_columns_follows_a_model_with_a_map(tmp_path, stored, model, question):
    """The control has a struct in the map's place."""
    with warehouse(tmp_path) as cluster:
        project = Project(cluster)
        sql(cluster, "create schema shop")
        for name, kind in ("control", ""), ("maps", "map "):
            boxes = kind + "{'a': null}", kind + "{'a': 1}"
            old, new = (it.replace("EMPTY_BOX", boxes[0]).replace("BOX", boxes[1]) for it in (stored, model))
            sql(cluster, f"create table shop.{name} as select {old}")
            project.model(name, f"select {new}", materialized="incremental", on_schema_change="sync_all_columns")
        done = project.dbt("run")
        assert sql(cluster, f"select count(*), {question} from shop.control") == ["2,1"]
        assert done.returncode == 0, f"the map is refused: {done.stdout}"
        assert sql(cluster, f"select count(*), {question} from shop.maps") == ["2,1"]
