"""`sync_all_columns` keeps the stored values where a model's type differs only in its spelling, or is not stated."""

from harness.dbt import Project
from harness.site import sql, warehouse


def synced(folder, cases):
    """Each case has the stored rows, the model, and a question about both."""
    with warehouse(folder) as cluster:
        project = Project(cluster)
        sql(cluster, "create schema shop")
        for at, (stored, model, _) in enumerate(cases):
            sql(cluster, f"create table shop.m{at} as select {stored} from range(9, 11) t (n)")
            project.model(f"m{at}", f"select {model}", materialized="incremental", on_schema_change="sync_all_columns")
        project.ok("run")
        return [sql(cluster, f"select count(*), {it[2]} from shop.m{at}")[0] for at, it in enumerate(cases)]


def test_sync_all_columns_keeps_the_values_of_a_field_that_is_spelled_in_another_case(tmp_path):
    cases = [
        ("{'userid': n, 'k': 1} as s", "{'userId': 2, 'k': 2} as s", "sum(s.userid)"),
        ("{'kg': n + 0.25::double, 'k': 1} as s", "{'Kg': 2, 'k': 2} as s", "sum(s.kg)"),
    ]
    assert synced(tmp_path, cases) == ["3,21", "3,21.5"]


def test_sync_all_columns_does_not_make_text_of_numbers_for_a_bare_null(tmp_path):
    cases = [
        ("n", "null as n", "max(n)"),
        ("n", "null as n, null as added", "max(n)"),
        ("[n] as l", "[] as l", "max(l[1])"),
        ("{'n': n, 'k': 1} as s", "{'n': null, 'k': 1, 'added': null} as s", "max(s.n)"),
    ]
    assert synced(tmp_path, cases) == ["3,10"] * 4


def test_sync_all_columns_keeps_the_type_of_a_map(tmp_path):
    assert synced(tmp_path, [("map {'a': n} as m", "map {'a': 1::int} as m", "sum(m['a'])")]) == ["3,20"]
