"""A retry keeps the rows of a model whose macros keep state or make queries."""

import pytest
from harness.dbt import Project
from harness.site import sql, warehouse

GATE = "create table gate as select 1 as one"


OPEN = "create function is_open() returns boolean return true"


MARKING = """{% macro get_incremental_marking_sql(it) %}
    create or replace table mark as select max(id) as id
    from (select id from {{ it.temp_relation }} union all from mark);
    insert into {{ it.target_relation }} select new.* from {{ it.temp_relation }} new, gate
{% endmacro %}"""


@pytest.mark.parametrize("is_on", [True, False])
def test_a_retry_loads_the_rows_that_an_own_strategy_has_moved_its_mark_past(tmp_path, is_on):
    with warehouse(tmp_path) as cluster:
        sql(
            cluster,
            "create schema shop",
            "create table shop.m as select 1 as id",
            "create table mark as select 1 as id",
        )
        sql(cluster, "create table source as select 2 as id", "create table log (began text)")
        (project := Project(cluster)).write("macros/all.sql", MARKING)
        stamp = "{{ run_started_at.strftime('%Y%m%d%H%M%S') }}" if is_on else "{{ run_started_at }}"
        config = {"materialized": "incremental", "incremental_strategy": "marking"}
        project.model(
            "m", "from source where id > (from mark)", pre_hook=f"insert into log values ('{stamp}')", **config
        )
        assert "no table named gate" in project.dbt("run").stdout
        sql(cluster, GATE)
        is_refused = "half changed" in project.dbt("retry").stdout
        assert is_on and is_refused or sql(cluster, "from shop.m order by id") == ["1", "2"], "the row is lost"


@pytest.mark.parametrize("way", ["view", "rename", "forgotten view", "view, tidied", "view, killed"])
def test_a_retry_with_other_rows_fails_wherever_an_own_strategy_has_put_its_mark(tmp_path, way):
    """That it has begun is known from the results, or after a killed retry from its stored rows."""
    kind, moves = ("view" if "view" in way else "table"), "create or replace %s as select 2 as id;"
    moves %= "table next" if way == "rename" else f"{kind} mark"
    moves += "drop table mark; alter table next rename to mark;" if way == "rename" else ""
    strategy = MARKING.splitlines()
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select 1 as id")
        sql(cluster, f"create {kind} mark as from shop.m")
        (project := Project(cluster)).write("macros/all.sql", "\n".join([strategy[0], moves, *strategy[-2:]]))
        query = "from (select 2 as id) where id > (from mark)"
        project.model("m", query, materialized="incremental", incremental_strategy="marking")
        if "killed" in way:
            project.model("m", "from absent", materialized="incremental", incremental_strategy="marking")
            assert "no table named absent" in project.dbt("run").stdout
            results = (project.folder / "target/run_results.json").read_text()
            project.model("m", query, materialized="incremental", incremental_strategy="marking")
        assert "no table named gate" in project.dbt("retry" if "killed" in way else "run").stdout
        if "killed" in way:
            project.write("target/run_results.json", results)
        if "tidied" in way:
            [stored] = sql(cluster, "select table_name from information_schema.tables where table_name like '%tmp%'")
            sql(cluster, f"drop table shop.{stored}")
        sql(cluster, GATE)
        project.write("macros/fill.sql", "{% macro fill() %}{% do run_query('select 1;' * 210) %}{% endmacro %}")
        assert "forgotten" not in way or project.ok("run-operation", "fill", "--target-path", "elsewhere")
        project.model("m", query + " and true", materialized="incremental", incremental_strategy="marking")
        assert "half changed" in project.dbt("retry").stdout, "the row is lost"
        if "tidied" in way:
            project.model("m", query, materialized="incremental")
            assert "half changed" in project.dbt("retry").stdout, "the row is lost"


def test_a_retry_finishes_an_own_strategy_that_ends_with_another_table(tmp_path):
    """The run fails at the insert, and the first retry at the hook."""
    first, *moves, insert, last = MARKING.splitlines()
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select 1 as id", "create table mark as from shop.m")
        (project := Project(cluster)).write("macros/all.sql", "\n".join([first, insert, ";", *moves, last]))
        config = {"materialized": "incremental", "incremental_strategy": "marking", "post_hook": "select is_open()"}
        project.model("m", "from (select 2 as id) where id > (from mark)", **config)
        assert "no table named gate" in project.dbt("run").stdout
        sql(cluster, GATE)
        assert "is_open" in project.dbt("retry").stdout
        sql(cluster, OPEN)
        assert "OK, by an earlier try" in project.ok("retry")
        assert sql(cluster, "select id, (from mark) from shop.m order by id") == ["1,2", "2,2"]


def test_a_retry_of_an_own_strategy_does_not_load_what_another_model_has_staged(tmp_path):
    strategy = """{% macro get_incremental_staging_sql(it) %}
        create or replace table work as from {{ it.temp_relation }};
        insert into {{ it.target_relation }} select work.* from work {{ ', gate' if this.name == 'east' }}
    {% endmacro %}"""
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop")
        (project := Project(cluster, threads=1)).write("macros/all.sql", strategy)
        for name, n in ("east", 2), ("west", 3):
            sql(cluster, f"create table shop.{name} as select 1 as n")
            project.model(name, f"select {n} as n", materialized="incremental", incremental_strategy="staging")
        assert "no table named gate" in project.dbt("run").stdout
        sql(cluster, GATE)
        said = project.dbt("retry").stdout
        assert sql(cluster, "from shop.east") == ["1"] and "has been changed since an earlier try" in said


@pytest.mark.parametrize("source", ["orders"])
def test_a_retry_goes_on_where_a_model_has_asked_its_sources_namesake(tmp_path, source):
    """The model never reads its own table."""
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create schema raw", "create table shop.orders as select 1 as id")
        sql(cluster, f"create table raw.{source} as select 2 as id, 5 as n")
        query = (
            f"from raw.{source} where id <= {{{{ run_query('select max(id) from raw.{source}')[0][0] if execute }}}}"
        )
        config = {"on_schema_change": "append_new_columns", "unique_key": "id", "incremental_predicates": ["is_open()"]}
        (project := Project(cluster)).model("orders", query, materialized="incremental", **config)
        assert "is_open" in project.dbt("run").stdout
        sql(cluster, OPEN, f"insert into raw.{source} values (3, 6)")
        project.ok("retry")
        assert sql(cluster, "select count(*) from shop.orders") == ["3"]


STAMP = "{{ invocation_id | replace('-', '') }}"


ASK = "{% set _ = adapter.get_columns_in_relation(api.Relation.create(schema='shop', identifier='TABLE')) %}"


@pytest.mark.parametrize("way", ["missing table", "ephemeral"])
def test_a_retrys_post_hook_keeps_rows_whose_model_cannot_be_replayed(tmp_path, way):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.there (n bigint)")
        project, query = Project(cluster), f"select 2 as n, '{STAMP}' as run"
        project.model("stage", query, materialized="ephemeral")
        query = ASK.replace("TABLE", "optional") + query
        hooks = ["from gate", f"delete from shop.m where run <> '{STAMP}'"]
        query = "select * from {{ ref('stage') }}" if way == "ephemeral" else query
        project.model("m", query, materialized="incremental", post_hook=hooks)
        assert "no table named gate" in project.dbt("run").stdout
        sql(cluster, GATE)
        project.dbt("retry")
        assert sql(cluster, "select n from shop.m") == ["2"], "the rows are gone"
