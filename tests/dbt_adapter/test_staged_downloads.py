"""An input that only seems empty costs a model none of its rows, also where the new rows are stored first."""

import json
import shutil

import pytest
from harness.command_line import folder_of
from harness.dbt import DAYS, EVENTS, LATE, MICROBATCH, Project, at_own_risk, close_gate, open_gate
from harness.open_bugs import open_bug
from harness.site import sql, warehouse

SYNCED = {"materialized": "incremental", "on_schema_change": "sync_all_columns"}
RELOAD = """{% macro get_incremental_reload_sql(it) %}
    insert overwrite {{ it.target_relation }} by name from {{ it.temp_relation }}
{% endmacro %}"""
OWN = {"materialized": "incremental", "incremental_strategy": "reload"}


@pytest.fixture
def project(tmp_path):
    with warehouse(tmp_path) as cluster:
        (project := Project(cluster)).write("macros/reload.sql", RELOAD)
        yield project


def test_a_failed_download_does_not_cost_an_incremental_model_its_stored_columns(tmp_path, project):
    (download := tmp_path / "scans.csv").write_text("id,kg\n1,5\n2,7\n")
    sql(project.cluster, f"create table download using csv location '{download}'")
    models = {"latest": {"materialized": "table"}, "scans": SYNCED, "keyed": SYNCED | {"unique_key": "id"}}
    for name, config in models.items():
        project.model(name, "select * from download", **config)
    project.ok("run")
    download.write_text("error,token expired\n")
    said = project.dbt("run").stdout
    assert "as after a failed download" in said and "PASS=0 " in said
    for name in models:
        assert sql(project.cluster, f"from shop.{name} order by 1") == ["1,5", "2,7"], name


@pytest.mark.parametrize("sound_files", [0, 200], ids=["the only file", "a file that only its task opens"])
def test_nor_does_it_cost_rows_under_a_new_column_or_a_projects_own_strategy(tmp_path, project, sound_files):
    files = {f"{at}.json": f'{{"id": {at}, "day": 1}}\n' for at in range(sound_files + 1)}
    folder = folder_of(tmp_path, "download", files)
    sql(project.cluster, f"create table download (id bigint, day bigint) using json location '{folder}/'")
    by_day = {"incremental_strategy": "insert_overwrite", "partition_by": "day"}
    query = "select * {{ ', 0 as added' if is_incremental() }} from download union all by name select 1 as day"
    project.model("widened", query, materialized="incremental", on_schema_change="append_new_columns", **by_day)
    project.model("own", "from download", **OWN)
    project.ok("run")
    (folder / "0.json").write_text('{"error": "the token has expired, so please sign in again"}\n' * bool(sound_files))
    assert "PASS=0 " in project.dbt("run").stdout
    for name in "widened", "own":
        assert sql(project.cluster, f"select count(id) from shop.{name}") == [str(len(files))], name


def test_a_model_may_have_no_new_rows_and_leaves_no_table_behind(tmp_path, project):
    folder = folder_of(tmp_path, "download", {"day=1/scans.csv": "id\n1\n"})
    query = f"from '{folder}/'"
    query = f"{{% if is_incremental() %}} select *, 0 as added {query} where id > 1 {{% else %}} {query} {{% endif %}}"
    project.model("synced", query, **SYNCED)
    project.model("own", query, on_schema_change="append_new_columns", **OWN)
    project.ok("run")
    project.ok("run")
    assert sql(project.cluster, "from shop.synced") == ["1,1,"] and sql(project.cluster, "from shop.own") == []
    assert len(sql(project.cluster, "show tables in shop")) == 2


def test_a_batch_with_a_new_column_does_not_erase_a_day_whose_folder_is_missing(tmp_path, project):
    folder = folder_of(
        tmp_path, "download", {f"day={it}/scans.csv": f"seen\n2027-01-0{it} 10:00:00\n" for it in (1, 2)}
    )
    project.model("scans", f"select day, seen::timestamp as seen, 0 as added from '{folder}/'", event_time="seen")
    stored = f"select day, seen::timestamp as seen from '{folder}/'"
    sql(project.cluster, "create schema shop", f"create table shop.m partitioned by (day) as {stored}")
    config = MICROBATCH | {"event_time": "seen", "partition_by": "day", "on_schema_change": "append_new_columns"}
    project.model("m", "from {{ ref('scans') }}", **config)
    shutil.rmtree(folder / "day=1")
    assert project.dbt("run", DAYS[0], "--event-time-end=2027-01-02").returncode == 1
    assert sql(project.cluster, "select day from shop.m order by 1") == ["1", "2"]


def models_of_events(project):
    """Returns a query that gives 4 for each of them, if it has been built from all four events."""
    sql(project.cluster, f"create table events as {EVENTS}")
    source = '{"sources": [{"name": "public", "tables": [{"name": "events", "config": {"event_time": "seen"}}]}]}'
    project.write("models/sources.yml", source)
    events = "from {{ source('public', 'events') }}"
    project.model("batched", events, event_time="seen", **MICROBATCH)
    project.model("counted", f"select 1 as id, count(*) as n {events}", materialized="incremental", unique_key="id")
    project.model("own", events, **OWN, post_hook=f"delete from {{{{ this }}}} where id not in (select id {events})")
    ids = "run_query('select id from ' ~ source('public', 'events')).columns[0].values() if execute else []"
    columns = f"{{% for id in ({ids}) %}}, {{{{ id }}}} as of_{{{{ id }}}}{{% endfor %}}"
    project.model("pivoted", f"select 1 as id {columns}", unique_key="id", **SYNCED)
    project.snapshot("kept", events, strategy="check", unique_key="id", check_cols="all", hard_deletes="invalidate")
    return """select (select count(*) from shop.batched), (select n from shop.counted),
        (select count(*) from shop.own), (select count(*) from shop.kept where dbt_valid_to is null),
        (select of_4 from shop.pivoted)"""


def test_a_run_with_empty_changes_no_row_of_an_incremental_model_or_a_snapshot(project):
    question = models_of_events(project)
    for flags in [], ["--empty"]:
        project.ok("build", *DAYS, *flags)
        assert sql(project.cluster, question) == ["4,4,4,4,4"]


def sample(start, end):
    return "--sample=" + json.dumps({"start": f"2027-01-0{start}T12:00:00", "end": f"2027-01-0{end}T12:00:00"})


def test_a_run_with_a_sample_changes_no_row_of_an_incremental_model_or_a_snapshot(project):
    question = models_of_events(project)
    project.ok("build", *DAYS)
    project.ok("build", sample(1, 3))
    assert sql(project.cluster, question) == ["4,4,4,4,4"]


def test_a_first_build_and_a_full_refresh_hold_the_whole_sample(project):
    models_of_events(project)
    question = """select (select count(*) from shop.batched), (select n from shop.counted),
        (select count(*) from shop.own), (select count(*) from shop.kept where dbt_valid_to is null)"""
    project.ok("build", sample(1, 4))
    assert sql(project.cluster, question) == ["3,3,3,3"]
    project.ok("build", sample(1, 3), "--full-refresh")
    assert sql(project.cluster, question) == ["2,2,2,3"]


@pytest.mark.parametrize("flag", ["--empty", sample(1, 3)])
def test_no_hook_of_a_model_whose_rows_are_spared_runs_by_half(project, flag):
    sql(project.cluster, "create table archive (id bigint)")
    unknown = ["delete from {{ this }} where id = -1", "insert into {{ this }} values (-1)"]
    moved = "insert into archive from {{ this }} where id = 1; delete from {{ this }} where id = 1"
    project.model("dim", "select 1 as id", materialized="incremental", post_hook=unknown)
    project.model("recent", "select 1 as id", materialized="incremental", pre_hook=at_own_risk(moved))
    sql(project.cluster, "create schema shop", "create table shop.recent as select 1 as id")
    for flags in [], [flag]:
        project.ok("run", *flags)
        assert sql(project.cluster, "from shop.dim order by id") == ["-1", "1"]
        assert sql(project.cluster, "from archive union all from shop.recent") == ["1", "1"]


def test_the_hooks_of_a_first_build_run_under_empty(project):
    hooks = {"pre_hook": "create table stage as select 1 as id", "post_hook": "drop table stage"}
    project.model("m", "from stage where id > 1", materialized="incremental", **hooks)
    project.ok("run", "--empty")
    assert sql(project.cluster, "select count(*) from shop.m") == ["0"]


@pytest.mark.parametrize("flag", ["--empty", sample(1, 3)])
def test_a_model_that_is_always_refreshed_is_spared_unless_the_command_asks_for_that(project, flag):
    project.model("events", EVENTS, event_time="seen", materialized="table")
    project.model("m", "from {{ ref('events') }}", materialized="incremental", full_refresh=True)
    project.ok("run")
    project.ok("run", "--select", "m", flag)
    assert sql(project.cluster, "select count(*) from shop.m") == ["4"]
    project.ok("run", "--select", "m", flag, "--full-refresh")
    assert sql(project.cluster, "select count(*) from shop.m") == ["0" if flag == "--empty" else "2"]


@pytest.mark.parametrize("flag", ["--empty", sample(1, 4)])
def test_a_retry_does_not_pass_a_half_made_first_build_for_a_spared_one(project, flag):
    close_gate(project.cluster)
    sql(project.cluster, "create table log (id bigint)")
    project.model("events", EVENTS, event_time="seen", materialized="table")
    hook = f"insert into log select 1 where {LATE}"
    project.model("hooked", "select 1 as id", materialized="incremental", post_hook=hook)
    late = f"{{{{ {LATE!r} if model.batch and model.batch.id == '20270102' else 'true' }}}}"
    project.model("batched", f"from {{{{ ref('events') }}}} where {late}", event_time="seen", **MICROBATCH)
    command = ["run", flag, *(DAYS if flag == "--empty" else [])]
    assert "the input is late" in project.dbt(*command).stdout
    open_gate(project.cluster)
    retry = project.dbt("retry")
    assert retry.returncode
    for name in ["hooked"] if flag == "--empty" else ["hooked", "batched"]:
        assert f'whether the failed run has made "reweave"."shop"."{name}"' in retry.stdout, retry.stdout
    sql(project.cluster, "drop table shop.hooked", "drop table shop.batched")
    project.ok(*command)
    assert sql(project.cluster, "from log") == ["1"]
    assert sql(project.cluster, "select count(*) from shop.batched") == ["0" if flag == "--empty" else "3"]


FILL = "insert into stage values (1)"
CLEARING = {"materialized": "incremental", "post_hook": "delete from stage"}


@pytest.mark.parametrize("flags", [["--empty"], [sample(1, 3)], ["--empty", "--full-refresh"]])
def test_the_text_of_a_spared_model_fills_no_stage_that_its_hook_would_clear(project, flags):
    sql(project.cluster, "create table stage (id bigint)")
    project.model("m", f"{{% do run_query('{FILL}') %}} from stage", full_refresh=False, **CLEARING)
    for it in [], flags, []:
        project.ok("run", *it)
    assert sql(project.cluster, "select count(*) from shop.m") == ["2"]


@open_bug("wrong", "the stage was loaded twice")
def test_a_stage_that_on_run_start_fills_is_not_doubled_by_a_run_with_empty(tmp_path):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create table stage (id bigint)")
        project = Project(cluster, settings={"on-run-start": FILL})
        project.model("m", "from stage", **CLEARING)
        for flags in [], ["--empty"], []:
            project.ok("run", *flags)
        assert sql(cluster, "select count(*) from shop.m") == ["2"], "the stage was loaded twice"


def test_a_model_that_is_always_refreshed_may_change_its_columns_under_empty(project):
    always = {"materialized": "incremental", "full_refresh": True}
    project.model("m", "select 1 as id, 2 as old, 3 as tags", **always)
    project.ok("run")
    project.model("m", "select 1 as id, 2 as renamed, [3] as tags", **always)
    project.model("next", "select renamed from {{ ref('m') }}", materialized="table")
    project.ok("run", "--empty")
    assert sql(project.cluster, "select id, old, tags from shop.m") == ["1,2,3"]


@pytest.mark.parametrize(
    "kind", ["table", pytest.param("incremental", marks=open_bug("promise", "no table named scratch"))]
)
def test_a_model_that_makes_and_drops_its_own_stage_runs_under_empty(project, kind):
    text = "{% do run_query('create or replace table scratch as select 1 as id') %} from scratch"
    project.model("m", text, materialized=kind, post_hook="drop table scratch")
    project.ok("run")
    project.ok("run", "--empty")
