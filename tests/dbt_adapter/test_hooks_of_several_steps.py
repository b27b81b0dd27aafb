"""A retry keeps the rows that a hook tells from old ones by a stamp, also if the DELETE does not spell that."""

import pytest
from harness.dbt import Project
from harness.site import sql, warehouse

PARENT = "select 2 as n, '{{ invocation_id }}' as run, '{{ run_started_at }}'::timestamptz as loaded_at"
QUERY = "select n, run, loaded_at, false as is_stale from {{ ref('stage') }}, gate"
MACROS = """
{% macro send(text) %}{{ return(run_query(text.replace('THIS', this | string).replace('ID', invocation_id))) }}
{% endmacro %}
{% macro by_view() %}{% if execute %}
    {% do send("create temp view mine as select 'ID' as id") %}
    {% do send("delete from THIS where run not in (from mine)") %}
{% endif %}{% endmacro %}
{% macro by_table() %}{% if execute %}
    {% do send("create or replace table stale as select distinct run from THIS where run <> 'ID'") %}
    {% do send("delete from THIS where run in (from stale)") %}
{% endif %}{% endmacro %}
{% macro by_log() %}{% if execute %}
    {% do send("insert into runs select 'ID', now()") %}
    {% set latest = send("select run from runs order by seen desc limit 1")[0][0] %}
    {% do send("delete from THIS where run <> '" ~ latest ~ "'") %}
{% endif %}{% endmacro %}
{% macro count_and_tidy() %}{% if execute %}
    {% call statement('before', fetch_result=true) %}select count(*) from {{ this }}{% endcall %}
    {% do send("delete from THIS where n = 1") %}
    {% do send("insert into runs select 'ID " ~ load_result('before').data[0][0] ~ "', now()") %}
{% endif %}{% endmacro %}"""
SWEEP = "delete from {{ this }} where is_stale"
PRUNINGS = {
    "view": "{{ by_view() }}",
    "table": "{{ by_table() }}",
    "log": "{{ by_log() }}",
    "flag": ["update {{ this }} set is_stale = to_timestamp('{{ run_started_at }}') > loaded_at", SWEEP],
    "merge": [
        "merge into {{ this }} using gate on true "
        "when matched then update set is_stale = '{{ run_started_at }}'::timestamptz > loaded_at",
        SWEEP,
    ],
}


def build(cluster, hooks, is_retried):
    """Returns what dbt said last. If it is retried, the run fails for want of the table `gate`."""
    project = Project(cluster)
    project.write("macros/all.sql", MACROS)
    project.model("stage", PARENT, materialized="table")
    project.model("m", QUERY, materialized="incremental", post_hook=hooks)
    sql(cluster, "create table runs (run text, seen timestamptz)")
    if is_retried:
        assert "no table named gate" in project.dbt("run").stdout
    sql(cluster, "create table gate as select 1 as one")
    return project.dbt("retry" if is_retried else "run").stdout


@pytest.mark.parametrize("way", PRUNINGS)
def test_a_retry_keeps_rows_that_a_hook_prunes_in_two_steps(tmp_path, way):
    with warehouse(tmp_path) as cluster:
        build(cluster, PRUNINGS[way], is_retried=True)
        assert sql(cluster, "select n from shop.m") == ["2"], "the row is gone"


def test_a_retry_keeps_rows_that_a_hook_sweeps_by_a_stored_stamp(tmp_path):
    hooks = [
        "alter table {{ this }} add column mark text",
        "update {{ this }} set mark = '{{ invocation_id }}'",
        "delete from {{ this }} where run <> mark",
    ]
    with warehouse(tmp_path) as cluster:
        build(cluster, hooks, is_retried=True)
        assert sql(cluster, "select n from shop.m") == ["2"], "the row is gone"


def test_a_plain_run_of_all_these_hooks_keeps_the_row(tmp_path):
    hooks = [it for way in PRUNINGS.values() for it in (way if isinstance(way, list) else [way])]
    with warehouse(tmp_path) as cluster:
        assert "Completed successfully" in build(cluster, [*hooks, "{{ count_and_tidy() }}"], is_retried=False)
        assert sql(cluster, "select n from shop.m") == ["2"]


def log_after_edit(cluster, as_hooks):
    """Mends the DELETE that has failed, and retries. The INSERT before it stays as it is."""
    log = "insert into runs select 'loaded', now()"
    faulty = as_hooks([log, "delete from {{ this }} where misspelt = 1"])
    assert "misspelt" in build(cluster, faulty, is_retried=True)
    project, edited = Project(cluster), as_hooks([log, "delete from {{ this }} where n = 1"])
    project.model("m", QUERY, materialized="incremental", post_hook=edited)
    project.ok("retry")
    return sql(cluster, "select run from runs")


def test_an_edit_repeats_no_earlier_statement_of_that_hook(tmp_path):
    with warehouse(tmp_path) as cluster:
        assert log_after_edit(cluster, "; ".join) == ["loaded"], "it ran twice"


def test_an_edit_repeats_no_earlier_hook(tmp_path):
    with warehouse(tmp_path) as cluster:
        assert log_after_edit(cluster, list) == ["loaded"]
