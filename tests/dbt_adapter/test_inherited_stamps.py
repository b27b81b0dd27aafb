"""A retry finds the rows that an earlier try has stamped with its `invocation_id` or time."""

import pytest
from harness.dbt import DAYS, EVENTS, MICROBATCH, Project, at_own_risk
from harness.site import sql, warehouse

ID, SHORT = "{{ invocation_id }}", "{{ invocation_id[:7] }}"
TIME = "{{ run_started_at.strftime('%Y%m%d%H%M%S') }}"
DONE = "Completed successfully"
MERGE = "merge into {{ this }} using gate on true when matched"
MACROS = """
{% macro stamp() %}{{ return(adapter.dispatch('stamp')()) }}{% endmacro %}
{% macro default__stamp() %}{{ var('batch') }}{% endmacro %}
{% macro prune() %}
    {% if execute %}{% do run_query("delete from " ~ this ~ " where run <> '" ~ invocation_id ~ "'") %}{% endif %}
{% endmacro %}
{% macro tidy(condition) %}{% if execute %}
    {% set least = run_query("select min(n) from " ~ this)[0][0] %}
    {% do run_query("delete from " ~ this ~ " where n = " ~ least ~ " and " ~ condition) %}
    {% do run_query("insert into audit values ('" ~ invocation_id ~ "')") %}
{% endif %}{% endmacro %}
{% macro prune_by_query() %}{% if execute %}
    {% set own = run_query("select '" ~ invocation_id ~ "'")[0][0] %}
    {% do run_query("delete from " ~ this ~ " where run <> '" ~ own ~ "'") %}
{% endif %}{% endmacro %}
{% macro get_incremental_gated_sql(it) %}
    insert into {{ it.target_relation }} select new.* from {{ it.temp_relation }} new, gate
{% endmacro %}
{% macro get_incremental_stamping_sql(it) %}
    insert into {{ it.target_relation }} select n, '{{ invocation_id }}' from {{ it.temp_relation }}
{% endmacro %}"""


@pytest.fixture
def project(tmp_path):
    with warehouse(tmp_path) as cluster:
        project = Project(cluster, settings={"vars": {"batch": TIME}})
        project.write("macros/all.sql", MACROS)
        sql(cluster, "create schema shop")
        yield project


def stamped(stamp):
    return f"select 2 as n, '{stamp}' as run"


def pruning(stamp):
    return f"delete from {{{{ this }}}} where run <> '{stamp}'"


def after(parent, *others):
    return f"select n, run from {', '.join([f'{{{{ ref({parent!r}) }}}}', *others])}"


def retried(project, models, *argv):
    """Each incremental model has an old row. The run fails for want of the table `gate`."""
    for name, (query, config) in models.items():
        project.model(name, query, **{"materialized": "incremental"} | config)
        if "materialized" not in config:
            sql(project.cluster, f"create table shop.{name} as select 1 as n, '0' as run")
    assert "no table named gate" in project.dbt("run", *argv).stdout
    sql(project.cluster, "create table gate as select 1 as one")
    return project.dbt("retry").stdout


def test_a_retrys_post_hook_keeps_rows_whichever_way_they_were_stamped(project):
    sql(project.cluster, "create table staged (n bigint, run text)", "create table inbox as select 2 as n")
    staging = f"insert into staged select n, '{TIME}' from inbox; delete from inbox"
    in_call = f"update shop.in_call set n = 2 * if(true, run = '{ID}', false)::int"
    parents = {
        "by_id": (stamped(ID), {"materialized": "table"}),
        "between": (after("by_id"), {"materialized": "view"}),
        "by_macro": (stamped("{{ stamp() }}"), {"materialized": "view"}),
        "by_hook": (stamped(""), {"materialized": "table", "post_hook": f"update shop.by_hook set run = '{ID}'"}),
    }
    models = {
        "unbuilt": (after("between", "gate"), {"post_hook": pruning(ID)}),
        "of_macro": (after("by_macro"), {"post_hook": ["from gate", pruning("{{ stamp() }}")]}),
        "of_hook": (after("by_hook", "gate"), {"post_hook": pruning(ID)}),
        "of_pre_hook": ("select n, run from staged, gate", {"pre_hook": staging, "post_hook": pruning(TIME)}),
        "short": (stamped(SHORT), {"post_hook": ["from gate", pruning(SHORT)]}),
        "in_query": (after("by_id"), {"post_hook": ["from gate", "{{ prune() }}"]}),
        "stored": (stamped(ID), {"incremental_strategy": "gated", "post_hook": pruning(ID)}),
        "of_strategy": (stamped(""), {"incremental_strategy": "stamping", "post_hook": ["from gate", pruning(ID)]}),
        "updated": (after("by_id", "gate"), {"post_hook": f"update shop.updated set n = 0 where run <> '{ID}'"}),
        "by_query": (after("by_id", "gate"), {"post_hook": "{{ prune_by_query() }}"}),
        "in_call": (after("by_id", "gate"), {"post_hook": in_call}),
        "merged": (after("by_id", "gate"), {"post_hook": f"{MERGE} and run <> '{ID}' then update set n = 0"}),
    }
    said = retried(project, parents | models)
    assert DONE in said, said
    assert [it for it in models if sql(project.cluster, f"select n from shop.{it} where n <> 0") != ["2"]] == []


@pytest.mark.parametrize("way", ["another table", "stamp in a table"])
def test_a_retrys_post_hook_keeps_stamped_rows_that_it_reaches_indirectly(project, way):
    sql(project.cluster, "create table shop.copy (n bigint, run text)")
    hook, kept = {
        "another table": (f"delete from shop.copy where run <> '{ID}'", "copy"),
        "stamp in a table": ("delete from shop.m where run <> (select run from this_run)", "m"),
    }[way]
    project = Project(project.cluster, settings={"on-run-start": f"create or replace table this_run as {stamped(ID)}"})
    retried(project, {"m": (stamped(ID), {"post_hook": ["insert into shop.copy from shop.m", "from gate", hook]})})
    assert "2" in sql(project.cluster, f"select n from shop.{kept}"), "the row is gone"


def test_a_retrys_post_hook_keeps_the_batches_of_an_earlier_try(project):
    gate = "{{ ', gate' if model.batch and model.batch.id == '20270104' }}"
    project.model("events", EVENTS, materialized="table", event_time="seen")
    query = f"select id, seen, '{ID}' as run from {{{{ ref('events') }}}} {gate}"
    said = retried(project, {"m": (query, MICROBATCH | {"event_time": "seen", "post_hook": pruning(ID)})}, *DAYS)
    assert sql(project.cluster, "select count(*) from shop.m") == ["4"]
    assert DONE in said


def test_a_retry_finds_its_stamp_in_a_model_that_an_earlier_try_built(project):
    sql(project.cluster, "create table shop.m as select 1 as n")
    table, query = {"materialized": "table"}, after("stage", "gate") + f" where run = '{ID}'"
    said = retried(project, {"stage": (stamped(ID), table), "m": (query, table)})
    assert sql(project.cluster, "select n from shop.m") == ["2"]
    assert DONE in said


def test_a_retry_goes_on_where_no_stamp_meets_another(project):
    sql(project.cluster, "create table audit (run text)")
    expiry = "delete from {{ this }} where n = 1 and '2020' < '{{ run_started_at - modules.datetime.timedelta(30) }}'"
    audit = f"insert into audit values ('{ID}'); delete from shop.audited where n = 1"
    parents = {
        "plain": ("select 2 as n, 'invocation_id' as run", {"materialized": "table"}),
        "old": (stamped(ID), {"materialized": "table"}),
        "new": (stamped(ID) + " from gate", {"materialized": "table"}),
        "part": (stamped(ID), {"materialized": "ephemeral"}),
    }
    models = {
        "expiring": (after("plain"), {"post_hook": ["from gate", expiry]}),
        "of_new": (after("new") + f" where run = '{ID}'", {"post_hook": pruning(ID)}),
        "of_part": (after("part", "gate"), {"post_hook": "{{ prune() }}"}),
        "audited": (after("old"), {"post_hook": ["from gate", audit]}),
        "signed": (after("old", "gate"), {"post_hook": f"update shop.signed set n = 2, run = '{ID}' where n = 1"}),
        "recording": (
            f"{stamped(ID)} from {{{{ ref('old') }}}}, gate where '2020' <= '{TIME}'",
            {"pre_hook": at_own_risk(expiry)},
        ),
    }
    said = retried(project, parents | models)
    assert "Completed successfully" in said, said
    assert [it for it in models if sql(project.cluster, f"select distinct n from shop.{it}") != ["2"]] == []


def test_a_retry_runs_hooks_that_choose_no_rows_by_a_stamp(project):
    sql(project.cluster, "create table log (run text, is_done boolean)")
    values = f"coalesce(run, '{ID}')", f"'dbt-' || '{ID}'", "to_timestamp('{{ run_started_at }}')::text"
    hooks = [
        *(f"update {{{{ this }}}} set n = abs(2), run = {it}" for it in values),
        f"{MERGE} then update set n = 2, run = '{ID}'",
        [
            f"insert into log select '{ID}', false from {{{{ this }}}} limit 1",
            f"update log set is_done = true where run = '{ID}'; delete from {{{{ this }}}} where n = 1",
        ],
    ]
    models = {f"m{at}": (after("old", "gate"), {"post_hook": hook}) for at, hook in enumerate(hooks)}
    said = retried(project, {"old": (stamped(ID), {"materialized": "table"})} | models)
    assert "Completed successfully" in said, said
    assert [it for it in models if sql(project.cluster, f"select distinct n from shop.{it}") != ["2"]] == []


def test_a_retry_runs_a_macro_that_logs_the_id_and_deletes_by_no_stamp(project):
    sql(project.cluster, "create table audit (run text)")
    child = after("old", "gate"), {"post_hook": "{{ tidy('true') }}"}
    said = retried(project, {"old": (stamped(ID), {"materialized": "table"}), "m": child})
    assert DONE in said
    assert sql(project.cluster, "select distinct n from shop.m") == ["2"]


GATED = after("stage", "gate")
# The model, its post-hooks, and the table that must have the row.
SEEKERS = {
    "on-run-end": (GATED, [], "stage"),
    "parent": (GATED, [f"delete from {{{{ ref('stage') }}}} where run <> '{ID}'"], "stage"),
    "copy": (GATED, ["insert into shop.copy from {{ this }}", f"delete from shop.copy where run <> '{ID}'"], "copy"),
    "archive": (GATED, [f"insert into shop.copy from {{{{ this }}}} where run = '{ID}'"], "copy"),
    "since": (GATED + " where loaded_at >= '{{ run_started_at }}'", [], "m"),
    "reversed": (f"{GATED} where '{ID}' = run", [], "m"),
    "with": (f"with me as (select '{ID}' as id) {GATED}, me where run = id", [], "m"),
}


@pytest.mark.parametrize("way", SEEKERS)
def test_a_retry_keeps_rows_with_a_parents_earlier_stamp(project, way):
    query, hooks, kept = SEEKERS[way]
    sql(project.cluster, "create table shop.copy (n bigint, run text)")
    if way == "on-run-end":
        project = Project(project.cluster, settings={way: f"delete from shop.stage where run <> '{ID}'"})
    stage, table = stamped(ID) + ", '{{ run_started_at }}'::timestamptz as loaded_at", {"materialized": "table"}
    said = retried(project, {"stage": (stage, table), "m": (query, table | {"post_hook": hooks})})
    assert DONE in said, said
    assert sql(project.cluster, f"select n from shop.{kept}") == ["2"], "the row is gone"
