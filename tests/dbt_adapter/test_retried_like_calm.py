"""A retry that ends with 0 leaves what a calm run does."""

import pytest
from harness.command_line import both
from harness.dbt import Project
from harness.site import sql, warehouse


def built(project, fails):
    """Whether dbt ends with 0. If the run `fails`, for want of the table `gate`, it is retried."""
    if fails:
        assert "no table named gate" in project.dbt("run").stdout
    sql(project.cluster, "create table gate as select 1 as one")
    done = project.dbt("retry" if fails else "run")
    print(done.stdout)
    assert fails or done.returncode == 0
    return done.returncode == 0


@pytest.mark.parametrize("stage", ["delta", "csv", "function"])
def test_a_retry_does_not_build_a_model_from_what_another_has_staged(tmp_path, stage):
    for folder, fails in both(tmp_path):
        hook, source = {
            "delta": (f"copy (select %d as n) to '{folder}/stage' stored as delta", f"'{folder}/stage/'"),
            "csv": (f"copy (select %d as n) to '{folder}/stage.csv' stored as csv", f"'{folder}/stage.csv'"),
            "function": ("create or replace function region() returns bigint return %d", "(select region() as n)"),
        }[stage]
        with warehouse(folder) as cluster:
            project = Project(cluster, threads=1)
            project.model("east", f"select n from {source}, gate", materialized="table", pre_hook=hook % 2)
            project.model("west", f"select n from {source}", materialized="table", pre_hook=hook % 3)
            assert not built(project, fails) or sql(cluster, "from shop.east") == ["2"]


def test_a_retry_builds_nothing_from_a_stage_whose_schema_was_dropped(tmp_path):
    settings = {
        "on-run-start": "create schema if not exists scratch; create table if not exists scratch.stage (n bigint)",
        "on-run-end": "drop schema scratch cascade",
    }
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as n")
            project, hook = Project(cluster, settings=settings), "insert into scratch.stage values (2)"
            project.model("m", "select n from scratch.stage, gate", materialized="table", pre_hook=hook)
            expected = ["2"] if built(project, fails) else ["1"]
            assert sql(cluster, "from shop.m") == expected


def test_a_retrys_post_hook_does_not_read_a_stage_that_has_been_emptied(tmp_path):
    """The pre-hook saves the rows that were entered by hand, and the post-hook puts them back."""
    hooks = {
        "pre_hook": "insert into saved select n from {{ this }} where n < 0",
        "post_hook": "insert into {{ this }} select n from saved, gate",
    }
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select -1 as n", "create table saved (n bigint)")
            project = Project(cluster, settings={"on-run-start": "delete from saved"})
            project.model("m", "select 2 as n", materialized="table", **hooks)
            assert not built(project, fails) or sql(cluster, "from shop.m order by n") == ["-1", "2"]


def test_a_retrys_post_hook_does_not_read_the_stage_of_another_model(tmp_path):
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            project = Project(cluster, threads=1)
            for name, n, source in ("east", 2, "work, gate"), ("west", 3, "work"):
                hooks = {
                    "pre_hook": f"create or replace table work as select {n} as n",
                    "post_hook": f"insert into shop.{name} select -n from {source}",
                }
                project.model(name, "from work", materialized="table", **hooks)
            assert not built(project, fails) or sql(cluster, "from shop.east order by n") == ["-2", "2"]


@pytest.mark.parametrize(
    "spelling",
    [
        'strftime("%Y%m%d%H%M%S")',
        'astimezone(modules.pytz.timezone("Asia/Tokyo"))',
        pytest.param(
            'year ~ "%02d%02d%02d%02d%02d" % run_started_at.timetuple()[1:6]',
            id="parts",
        ),
    ],
)
def test_a_retrys_post_hook_keeps_rows_that_are_stamped_with_the_runs_time(tmp_path, spelling):
    stamp = f"'{{{{ run_started_at.{spelling} }}}}'"
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as n, '2000' as loaded")
            project, hooks = Project(cluster), ["from gate", f"delete from shop.m where loaded < {stamp}"]
            project.model("m", f"select 2 as n, {stamp} as loaded", materialized="incremental", post_hook=hooks)
            built(project, fails)
            assert "2" in sql(cluster, "select n from shop.m")


@pytest.mark.long
def test_a_retry_in_a_large_project_does_not_build_a_model_from_the_view_of_another(tmp_path):
    for folder, is_large in both(tmp_path):
        with warehouse(folder) as cluster:
            project = Project(cluster, threads=1)
            for name, n, query in ("east", 2, "select n from work, gate"), ("west", 3, "from work"):
                hook = f"create or replace view work as select {n} as n"
                project.model(name, query, materialized="table", pre_hook=hook)
            project.model("rest", "from {{ ref('west') }}", post_hook="select 1;" * (210 if is_large else 1))
            assert not built(project, fails=True) or sql(cluster, "from shop.east") == ["2"]


def test_a_retry_of_a_model_reads_its_table_as_it_was_before_the_change_of_schema(tmp_path):
    """The ids become text. The run fails between that change and its MERGE."""
    query = "select id::text as id, 'new' as load from range(8, 13) t (id) where id > (select max(id)::int from shop.m)"
    config = {"on_schema_change": "sync_all_columns", "unique_key": "id", "incremental_predicates": ["gate()"]}
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(
                cluster, "create schema shop", "create table shop.m as select *, 'old' as load from range(8, 12) t (id)"
            )
            (project := Project(cluster)).model("m", query, materialized="incremental", **config)
            assert not fails or project.dbt("run").returncode == 1
            sql(cluster, "create function gate() returns boolean return true")
            if project.dbt("retry" if fails else "run").returncode == 0 or not fails:
                assert sql(cluster, "select id from shop.m where load = 'new' order by 1") == ["12"]


def test_a_retry_finishes_a_projects_strategy_although_the_models_text_has_changed(tmp_path):
    """The strategy closes the old rows, and fails before it adds the new. The model goes by its newest time."""
    strategy = """{% macro get_incremental_history_sql(it) %}
        update {{ it.target_relation }} set is_open = false, changed = 2
        where id in (select id from {{ it.temp_relation }});
        insert into {{ it.target_relation }} select new.* from {{ it.temp_relation }} as new, gate
    {% endmacro %}"""
    newest = "select max(changed) from shop.m"
    for folder, is_in_text in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, true as is_open, 1 as changed")
            (project := Project(cluster)).write("macros/history.sql", strategy)
            mark = f"{{{{ run_query('{newest}')[0][0] if execute }}}}" if is_in_text else f"({newest})"
            query = f"from (values (1, true, 2)) t (id, is_open, changed) where changed > {mark}"
            project.model("m", query, materialized="incremental", incremental_strategy="history")
            if built(project, fails=True) or not is_in_text:
                assert sql(cluster, "select is_open from shop.m order by 1") == ["false", "true"]


def test_a_retry_does_not_double_the_hook_of_a_table_that_nobody_has_edited(tmp_path):
    for folder, is_formatted in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create table archive (n bigint)")
            project, hooks = Project(cluster), ["insert into archive select n from shop.m", "from gate"]
            stamp = "run_started_at" + '.strftime("%Y%m%d%H%M%S")' * is_formatted
            project.model("m", f"select 2 as n, '{{{{ {stamp} }}}}' as loaded", materialized="table", post_hook=hooks)
            built(project, fails=True)
            assert sql(cluster, "from archive") == ["2"]


def test_a_retry_runs_the_post_hook_of_a_first_build(tmp_path):
    hooks = ["from gate", "{% if not is_incremental() %} insert into shop.m values (-1) {% endif %}"]
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            (project := Project(cluster)).model("m", "select 2 as n", materialized="incremental", post_hook=hooks)
            assert not built(project, fails) or sql(cluster, "from shop.m order by n") == ["-1", "2"]
