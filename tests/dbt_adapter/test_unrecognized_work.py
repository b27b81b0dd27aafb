"""A retry neither undoes nor doubles the work of an earlier try, however that is spelled and whoever asks."""

import json

import pytest
from harness.command_line import both
from harness.dbt import LATE, Project, close_gate, open_gate
from harness.open_bugs import open_bug
from harness.site import sql, warehouse
from harness.users import TOKENS, Shared

ID = "'{{ invocation_id }}'"
UNQUOTED = {"quoting": dict.fromkeys(["database", "schema", "identifier"], False)}


def token_of(user):
    return {"REWEAVE_TOKEN": TOKENS[user]}


def fail_for_late_input(project, env=None):
    close_gate(project.cluster)
    said = project.dbt("run", env=env).stdout
    assert "the input is late" in said, said
    open_gate(project.cluster)


def test_a_retry_by_another_user_does_not_drop_the_rows_that_the_first_try_has_staged(tmp_path):
    with Shared(tmp_path) as cluster:
        cluster.up().do("ada", "create table inbox as from (values (1), (2)) v (id)")
        hooks = ["drop table if exists stage", "create table stage as from inbox", "delete from inbox"]
        project = Project(cluster)
        project.model("parcels", f"select id from stage where {LATE}", materialized="incremental", pre_hook=hooks)
        fail_for_late_input(project, token_of("ada"))
        retry = project.dbt("retry", env=token_of("root"))
        assert retry.returncode and "begun by ada" in retry.stdout, retry.stdout
        assert sql(cluster, "from stage order by id") == ["1", "2"]
        project.ok("retry", env=token_of("ada"))
        assert sql(cluster, "from shop.parcels order by id") == ["1", "2"]


@pytest.mark.parametrize("change", ["grant insert on stage to bo", "alter table stage owner to bo"])
def test_a_change_of_rights_does_not_fail_a_retry(tmp_path, change):
    with Shared(tmp_path) as cluster:
        project, hook = Project(cluster.up()), "create or replace table stage as select 1 as id"
        project.model("parcels", f"select id from stage where {LATE}", materialized="incremental", pre_hook=hook)
        fail_for_late_input(project, token_of("ada"))
        sql(cluster, change)
        project.ok("retry", env=token_of("ada"))


REMOVALS = {
    "delete": f"delete from shop.loads where run = {ID}",
    "drop": "drop table if exists shop.loads",
    "schema": "drop schema shop cascade; create schema shop",
    "rename": "drop table if exists shop.older; alter table shop.loads rename to older",
}


@pytest.mark.parametrize("removal, kind", [("delete", "incremental"), *((it, "table") for it in REMOVALS)])
def test_on_run_start_removes_no_rows_of_a_model_that_an_earlier_try_has_finished(tmp_path, removal, kind):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.loads (run text, id bigint)")
        project = Project(cluster, settings={"on-run-start": [REMOVALS[removal]]})
        project.model("loads", f"select {ID} as run, 1 as id", materialized=kind)
        project.model("report", f"select 1 as n where {LATE}", materialized="table")
        fail_for_late_input(project)
        retry = project.dbt("retry")
        assert sql(cluster, "select id from shop.loads") == ["1"]
        assert retry.returncode and "which an earlier try has written" in retry.stdout, retry.stdout
        assert cluster.run("from shop.report").returncode, "a model was built although on-run-start had failed"
        Project(cluster).ok("retry")
        assert sql(cluster, "select id from shop.loads union all from shop.report") == ["1", "1"]


MAKE_STAGE = "create table if not exists shop.stage (id bigint)"
OWN = """{% materialization own, default %}
    {% call statement('main') %}create or replace table {{ this }} as {{ sql }}{% endcall %}
    {{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}"""


@pytest.mark.parametrize(
    "end", ["truncate shop.stage", f"drop table shop.stage; {MAKE_STAGE}", "drop table shop.stage"]
)
def test_a_retry_builds_nothing_from_a_model_that_on_run_end_has_emptied(tmp_path, end):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", *(f"create table shop.m_{it} as select 1 as id" for it in ("table", "own")))
        project = Project(cluster, settings={"on-run-start": MAKE_STAGE, "on-run-end": end})
        project.write("macros/own.sql", OWN)
        project.model("stage", "select 2 as id", materialized="table")
        project.model("clean", "from {{ ref('stage') }}", materialized="view")
        for kind in "table", "own":
            project.model(f"m_{kind}", f"from {{{{ ref('clean') }}}} where {LATE}", materialized=kind)
        fail_for_late_input(project)
        assert "once that table has the rows that it needs" in project.dbt("retry").stdout
        assert sql(cluster, "from shop.m_table union all from shop.m_own") == ["1", "1"]


@pytest.mark.parametrize("end", ["delete from inbox", "drop table inbox", "alter table inbox rename to older"])
def test_no_statement_of_a_retry_reads_what_on_run_end_has_cleared(tmp_path, end):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create table inbox as select 1 as id", "create table other as select 1 as id")
        sql(cluster, "create view opened as from inbox", "create view sorted as from opened")
        sql(cluster, "create table log (id bigint)")
        hooks = {"on-run-start": "create table if not exists inbox (id bigint)", "on-run-end": end}
        project, late = Project(cluster, settings=hooks), f"select 1 as n where {LATE}"
        project.write("models/sources.yml", '{"sources": [{"name": "public", "tables": [{"name": "sorted"}]}]}')
        count = "{{ run_query('from inbox') | length if execute }}"
        refused = {
            "by_view": (f"from {{{{ source('public', 'sorted') }}}} where {LATE}", {}),
            "by_name": (f"from INBOX where {LATE}", {}),
            "aliased": (f'from "reweave"."public"."inbox" "i" where {LATE}', {}),
            "escaped": (f"select E'it\\'s' as note from inbox where {LATE}", {}),
            "dollars": (f"select $$it's$$ as note from inbox where {LATE}", {}),
            "declared": (f"from mine where {LATE}", {"pre_hook": "create temporary view mine as from opened"}),
            "hooked": ("select 1 as n", {"post_hook": [late, "insert into log from inbox"]}),
            "counted": (f"select {count} as n where {LATE}", {}),
            "topped_up": (f"from inbox where {LATE}", {"pre_hook": [late, "insert into inbox values (2)"]}),
        }
        for name, (query, config) in (refused | {"sound": (f"from other where {LATE}", {})}).items():
            project.model(name, query, materialized="incremental", **config)
        fail_for_late_input(project)
        project.dbt("retry")
        results = json.loads((project.folder / "target/run_results.json").read_text())["results"]
        said = {it["unique_id"].rpartition(".")[2]: it["message"] for it in results}
        assert [it for it in refused if "once that table has the rows that it needs" not in said[it]] == []
        assert sql(cluster, "from shop.sound") == ["1"]


@pytest.mark.parametrize("end", ["truncate stage", "drop table stage"])
def test_a_retry_reads_a_cleared_table_that_a_node_has_made_anew(tmp_path, end):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create table stage as select 1 as id")
        project = Project(cluster, settings={"on-run-end": end})
        hooks = [f"select 1 where {LATE}", "create or replace table stage as select 2 as id"]
        project.model("m", "from stage", materialized="table", pre_hook=hooks)
        fail_for_late_input(project)
        project.ok("retry")
        assert sql(cluster, "from shop.m") == ["2"]


def test_nor_does_a_retry_read_a_cleared_table_through_a_view_of_the_catalog(tmp_path):
    inbox, catalog = tmp_path / "inbox", tmp_path / "catalog.sql"
    (first := tmp_path / "first").mkdir()
    with warehouse(first) as cluster:
        sql(cluster, f"copy (select 1 as id) to '{inbox}' stored as delta")
    catalog.write_text(f"create external table inbox stored as delta location '{inbox}'; create view v as from inbox;")
    with warehouse(tmp_path, "--catalog", catalog) as cluster:
        project = Project(cluster, settings={"on-run-end": f"delete from '{inbox}'"})
        project.model("m", f"from v where {LATE}", materialized="table")
        fail_for_late_input(project)
        assert "on-run-end has changed" in project.dbt("retry").stdout


@open_bug("loss", "the retry has read the new file")
def test_a_retry_reads_no_plain_file_that_on_run_end_has_overwritten(tmp_path):
    with warehouse(tmp_path) as cluster:
        write = f"copy (select %d as id) to '{tmp_path}/inbox.csv' stored as csv"
        sql(cluster, write % 1)
        project = Project(cluster, settings={"on-run-end": write % 0})
        project.model("m", f"from '{tmp_path}/inbox.csv' where {LATE}", materialized="table")
        fail_for_late_input(project)
        assert project.dbt("retry").returncode or sql(cluster, "from shop.m") == ["1"], (
            "the retry has read the new file"
        )


def test_on_run_start_drops_no_view_that_an_earlier_try_has_finished(tmp_path):
    with warehouse(tmp_path) as cluster:
        project = Project(cluster, settings={"on-run-start": REMOVALS["schema"]})
        project.model("loads", "select 1 as id", materialized="view")
        project.model("report", f"select 1 as n where {LATE}", materialized="table")
        fail_for_late_input(project)
        assert project.dbt("retry").returncode and sql(cluster, "from shop.loads") == ["1"]


def test_no_models_text_removes_the_rows_of_one_that_an_earlier_try_has_finished(tmp_path):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.loads (id bigint)")
        project, clear = Project(cluster, threads=1), "{% do run_query('delete from shop.loads') if execute %}"
        project.model("first", f"{clear} select 1 as n where {LATE}", materialized="table")
        project.model("loads", "select 1 as id", materialized="incremental")
        fail_for_late_input(project)
        assert project.dbt("retry").returncode and sql(cluster, "from shop.loads") == ["1"]


ADDITIONS = {
    "insert": f"insert into '@' values ({ID})",
    "copy": f"copy (select {ID} as run) to '@' stored as delta options ('mode' 'append')",
    "copy without quotes": f"COPY (select {ID} as run) TO '@' STORED AS DELTA OPTIONS (merge_schema true, MODE append)",
    "create or append": f"create or append table runs as select {ID} as run",
    "declared": f"create external table alias stored as delta location '@'; insert into alias values ({ID})",
}


def rows_after_retry(tmp_path, hook):
    """The hook records the run in a table, and the model has a row for each of those records."""
    with warehouse(tmp_path) as cluster:
        runs = tmp_path / "runs"
        sql(cluster, f"copy (select '' as run) to '{runs}' stored as delta", f"create table runs location '{runs}'")
        project = Project(cluster, settings={"on-run-start": [hook.replace("@", str(runs))]})
        project.model("parcels", f"select 7 as id from runs where run = {ID} and {LATE}", materialized="incremental")
        fail_for_late_input(project)
        retry = project.dbt("retry")
        assert sql(cluster, "select count(*) from runs where run <> ''") == ["1"]
        return retry.stdout if retry.returncode else sql(cluster, "from shop.parcels")


@pytest.mark.parametrize("hook", ["insert", "copy", "copy without quotes", "create or append"])
def test_a_hook_that_only_adds_does_so_once_in_all_tries(tmp_path, hook):
    assert rows_after_retry(tmp_path, ADDITIONS[hook]) == ["7"]


def test_a_retry_does_not_repeat_an_insert_into_a_table_that_its_hook_declares(tmp_path):
    assert rows_after_retry(tmp_path, ADDITIONS["declared"]) == ["7"]


def test_a_retry_does_not_repeat_a_write_whose_table_it_cannot_name(tmp_path):
    assert "cannot tell what this would repeat" in rows_after_retry(tmp_path, ADDITIONS["copy"].replace("'@'", '"@"'))


def test_a_retry_does_not_skip_a_backfill_in_a_project_without_quoting(tmp_path):
    """The first try adds a column and fails. A retry that saw the column would load only the new rows."""
    has_column = "'kg' in adapter.get_columns_in_relation(this) | map(attribute='name')"
    query = f"from source {{% if {has_column} %}} where id > 1 {{% endif %}}"
    config = {"unique_key": "id", "on_schema_change": "append_new_columns", "incremental_predicates": ["is_ready()"]}
    for folder, is_unquoted in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.parcels as select 1 as id")
            sql(cluster, "create table source as from (values (1, 5), (2, 7)) v (id, kg)")
            project = Project(cluster, settings=UNQUOTED if is_unquoted else {})
            project.model("parcels", query, materialized="incremental", **config)
            assert "is_ready" in project.dbt("run").stdout
            sql(cluster, "create function is_ready() returns boolean return true")
            assert "half changed" in project.dbt("retry").stdout


def test_no_declaration_hides_a_model_in_a_project_without_quoting(tmp_path):
    with warehouse(tmp_path) as cluster:
        sql(cluster, f"copy (select 1 as id) to '{tmp_path}/raw' stored as delta", "create table m as select 0 as id")
        project = Project(cluster, settings=UNQUOTED, schema="public")
        hook = f"create external table m stored as delta location '{tmp_path}/raw'"
        project.model("m", "select 2 as id", materialized="incremental", pre_hook=hook)
        assert "hides" in project.dbt("run").stdout
        assert sql(cluster, f"from '{tmp_path}/raw'") == ["1"]
