"""A retry of a node whose text Jinja computes, or whose strategy is the project's own."""

import pytest
from harness.command_line import both
from harness.dbt import Project, at_own_risk
from harness.site import sql, warehouse

GATE = "create table gate as select 1 as one"
MIDNIGHT = "{{ run_started_at.replace(hour=0, minute=0, second=0, microsecond=0).strftime('%Y-%m-%d %H:%M:%S') }}"
SAME_TEXT = "{{ run_started_at.strftime('%Y-%m-%d 00:00:00') }}"
UPSERT = """{% macro get_incremental_upsert_sql(it) %}
    merge into {{ it.target_relation }} t using (select new.* from {{ it.temp_relation }} new, gate) s on t.id = s.id
    when matched then update set n = s.n when not matched then insert (id, n) values (s.id, s.n)
{% endmacro %}"""
CUSTOM = {"materialized": "incremental", "incremental_strategy": "upsert"}


def test_a_retry_does_not_double_the_hook_of_a_table_that_names_midnight(tmp_path):
    for folder, is_on in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create table archive (n bigint)")
            project, hooks = Project(cluster), ["insert into archive select n from {{ this }}", "from gate"]
            query = f"select 2 as n where timestamp '2020-01-01' < '{MIDNIGHT if is_on else SAME_TEXT}'"
            project.model("m", query, materialized="table", post_hook=hooks)
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            project.ok("retry")
            assert sql(cluster, "from archive") == ["2"], f"triggered: {is_on}"


def test_a_retry_goes_on_where_a_model_and_its_hook_name_midnight(tmp_path):
    for folder, is_on in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select timestamp '2020-01-01' as day")
            project, day = Project(cluster), MIDNIGHT if is_on else SAME_TEXT
            hook = at_own_risk(f"delete from shop.m where day >= '{day}'")
            project.model("m", f"select timestamp '{day}' as day from gate", materialized="incremental", pre_hook=hook)
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            done = project.dbt("retry")
            assert done.returncode == 0, f"triggered: {is_on} {done.stdout[-500:]}"


@pytest.mark.parametrize("stamp", ["invocation_id | replace('-', '')", "run_started_at | string | replace(':', '')"])
def test_a_retrys_post_hook_keeps_rows_whose_stamp_went_through_a_filter(tmp_path, stamp):
    for folder, is_on in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as n, 'old' as run")
            project, run = Project(cluster), "{{ " + (stamp if is_on else stamp.split()[0]) + " }}"
            hooks = ["from gate", f"delete from shop.m where run <> '{run}'"]
            project.model("m", f"select 2 as n, '{run}' as run", materialized="incremental", post_hook=hooks)
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            project.dbt("retry")
            assert "2" in sql(cluster, "select n from shop.m"), f"triggered: {is_on}"


def test_a_retry_does_not_double_the_hook_of_a_table_stamped_in_milliseconds(tmp_path):
    for folder, is_on in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create table archive (n bigint)")
            project, hooks = Project(cluster), ["insert into archive select n from {{ this }}", "from gate"]
            stamp = "{{ (run_started_at.timestamp()" + " * 1000" * is_on + ") | int }}"
            project.model("m", f"select 2 as n, {stamp} as loaded", materialized="table", post_hook=hooks)
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            project.ok("retry")
            assert sql(cluster, "from archive") == ["2"], f"triggered: {is_on}"


def test_a_retry_of_an_own_strategy_does_not_undo_a_later_run(tmp_path):
    for folder, is_on in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, 1 as n")
            sql(cluster, "create table source as select 1 as id, 2 as n")
            (project := Project(cluster)).write("macros/all.sql", UPSERT)
            merge = {"materialized": "incremental", "unique_key": "id", "incremental_predicates": ["is_open()"]}
            project.model("m", "from source where n > (select max(n) from {{ this }})", **(CUSTOM if is_on else merge))
            assert project.dbt("run").returncode == 1
            sql(cluster, GATE, "create function is_open() returns boolean return true", "update source set n = 3")
            project.ok("run", "--target-path", "tuesday")
            project.dbt("retry")
            assert sql(cluster, "select n from shop.m") == ["3"], f"triggered: {is_on}"


def test_a_retry_of_an_own_strategy_loads_what_its_pre_hooks_took_from_the_inbox(tmp_path):
    for folder, is_on in both(tmp_path):
        stamp = "{{ run_started_at.strftime('%Y%m%d%H%M%S') }}" if is_on else "{{ run_started_at }}"
        before = [f"insert into stage select id, '{stamp}' from inbox", "delete from inbox"]
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, 0 as n")
            sql(cluster, "create table inbox as select 2 as id", "create table stage (id bigint, loaded text)")
            (project := Project(cluster)).write("macros/all.sql", UPSERT)
            project.model("m", "select id, 0 as n from stage", pre_hook=before, post_hook="delete from stage", **CUSTOM)
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE, "insert into inbox values (3)")
            project.dbt("retry")
            anywhere = "select id from shop.m union select id from stage union select id from inbox"
            assert "3" in sql(cluster, anywhere), f"triggered: {is_on}"


@pytest.mark.parametrize("way", ["own strategy", "run_query"])
def test_a_retry_does_not_compute_rows_from_a_table_whose_columns_it_has_changed(tmp_path, way):
    """The model renames a column, and so sends all rows again if the table still has the old one."""
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, 5 as old")
            sql(cluster, "create table source as select 1 as id, 5 as n")
            (project := Project(cluster)).write("macros/all.sql", UPSERT)
            query = """from source {% if execute and 'n' in run_query('from shop.m limit 0').column_names %}
                where id > {{ run_query('select max(id) from shop.m')[0][0] }} {% endif %}"""
            merge = {"materialized": "incremental", "unique_key": "id", "incremental_predicates": ["is_open()"]}
            project.model("m", query, on_schema_change="sync_all_columns", **(merge if way == "run_query" else CUSTOM))
            assert not fails or project.dbt("run").returncode == 1
            sql(cluster, GATE, "create function is_open() returns boolean return true")
            done = project.dbt("retry" if fails else "run")
            assert fails and done.returncode or sql(cluster, "from shop.m") == ["1,5"], f"triggered: {fails}"


def test_a_retry_does_not_skip_the_backfill_of_a_column_that_it_has_added(tmp_path):
    """`plain` also asks its table, which tells it the same as before."""
    config = {"materialized": "incremental", "on_schema_change": "append_new_columns", "unique_key": "id"}
    config["incremental_predicates"] = ["is_open()"]
    backfill = """from source {% if 'n' in adapter.get_columns_in_relation(this) | map(attribute='name') %}
        where id > 1 {% endif %}"""
    plain = "from source where id >= {{ run_query('select max(id) from shop.plain')[0][0] if execute }}"
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table source as select 1 as id, 5 as n")
        project = Project(cluster)
        for name, query in ("m", backfill), ("plain", plain):
            sql(cluster, f"create table shop.{name} as select 1 as id")
            project.model(name, query, **config)
        assert "ERROR=2" in project.dbt("run").stdout
        sql(cluster, "create function is_open() returns boolean return true")
        assert '"m" half changed' in project.dbt("retry").stdout
        assert sql(cluster, "from shop.plain") == ["1,5"]


def test_a_retry_with_new_rows_does_not_double_what_an_own_strategy_has_archived(tmp_path):
    archiving = UPSERT.replace("merge into", "insert into archive select id from {{ it.temp_relation }}; merge into")
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select 1 as id, 1 as n")
        sql(cluster, "create table archive (id bigint)")
        (project := Project(cluster)).write("macros/all.sql", archiving)
        project.model("m", "select 2 as id, 2 as n", **CUSTOM)
        assert "no table named gate" in project.dbt("run").stdout
        sql(cluster, GATE, "update shop.m set n = 3")
        project.dbt("retry")
        assert sql(cluster, "from archive") == ["2"]


def test_a_retry_finds_a_stamp_beside_queries_and_sends_none_of_them_twice(tmp_path):
    """The hook spells the stamp in another way than the model."""
    count = "{% if execute %}{% do run_query('insert into calls values (1)') %}{% do print('counted') %}{% endif %}"
    two = "{{ run_query('select 2')[0][0] if execute }}"
    hook = f"delete from shop.m where n <= {two}" + " and lower(left(run, 13)) <> '{{ invocation_id[:13] }}'"
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create table calls (n bigint)")
        project, query = Project(cluster), f"{count} select {two} as n," + " '{{ invocation_id[:18] | upper }}' as run"
        project.model("m", query, materialized="incremental", post_hook=["from gate", count, hook])
        assert "no table named gate" in project.dbt("run").stdout
        sql(cluster, GATE)
        assert project.dbt("retry").stdout.count("counted") == 2
        assert sql(cluster, "select n, (select count(*) from calls) from shop.m") == ["2,2"]


def test_a_retrys_post_hook_keeps_rows_that_another_model_has_stamped(tmp_path):
    with warehouse(tmp_path) as cluster:
        project, hooks = Project(cluster), ["from gate", "delete from shop.m where run <> '{{ invocation_id }}'"]
        project.model("stage", "select 2 as n, '{{ invocation_id }}' as run", materialized="table")
        project.model("m", "from {{ ref('stage') }}", materialized="incremental", post_hook=hooks)
        assert "no table named gate" in project.dbt("run").stdout
        sql(cluster, GATE)
        project.dbt("retry")
        assert sql(cluster, "select n from shop.m") == ["2"], "the rows are gone"
