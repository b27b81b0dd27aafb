"""A retry takes a node up at the statement where the earlier try left it."""

import pytest
from harness.dbt import EVENTS, MICROBATCH, Project, at_own_risk
from harness.site import sql, warehouse

# dbt loads it as a plugin. Each statement that writes fails once before it is sent, and once after it has committed.
FAULTS = """
import os, pathlib, re, reweave

plugins, real, struck = [], reweave.Connection.sql, pathlib.Path("struck")

def strike(moment):
    if moment not in struck.read_text().splitlines():
        struck.write_text(struck.read_text() + moment + "\\n")
        raise reweave.Error("no coordinator answers", 75)

def sql(self, script, **how):
    words = " ".join(re.sub(r"/\\*.*?\\*/|'try .*?'|tmp_\\w+", "", script.split(";")[-1]).split())
    writes = "FAULTS" in os.environ and re.match("create|insert|merge|update|delete|drop|alter|grant", words)
    if writes:
        strike("before " + words)
    rows = real(self, script, **how)
    if writes:
        strike("after " + words)
    return rows

reweave.Connection.sql = sql
"""
HOOKS = {
    "+pre-hook": ["create temp view one as select 1 as n", "update {{ target.schema }}.counter set n = n + 1"],
    "+post-hook": """insert into {{ target.schema }}.ledger
        select count(*), 'try {{ invocation_id }} {{ run_started_at }}' from {{ this }}, one""",
}
TWO_STEPS = """{% macro get_incremental_two_steps_sql(it) %}
    update {{ it.target_relation }} set day = day + 10 where id in (select id from {{ it.temp_relation }});
    insert into {{ it.target_relation }} by name select * from {{ it.temp_relation }}
{% endmacro %}"""
CONFIGS = {
    "table": {"materialized": "table", "grants": {"insert": ["bob"]}},
    "view": {"materialized": "view"},
    "append": {"materialized": "incremental"},
    "sync": {"materialized": "incremental", "on_schema_change": "sync_all_columns"},
    "custom": {"materialized": "incremental", "incremental_strategy": "two_steps"},
    "microbatch": MICROBATCH | {"event_time": "seen"},
}


@pytest.fixture
def cluster(tmp_path):
    with warehouse(tmp_path) as cluster:
        yield cluster


def write_node(project, kind, day):
    """Returns the command that builds it."""
    query = f"select 1 as id, {day} as day" + (f", 0 as of_day_{day}" if kind == "sync" else "")
    if kind == "seed":
        project.write("seeds/m.csv", f"id,day\n1,{day}\n")
    elif kind == "snapshot":
        project.snapshot("m", query, strategy="check", unique_key="id", check_cols="all")
    elif kind == "microbatch":
        project.model("m", f"select *, {day} as day from ({EVENTS}) where id = {day}", **CONFIGS[kind])
        return ["build", f"--event-time-start=2027-01-0{day}", f"--event-time-end=2027-01-0{day + 1}"]
    else:
        project.model("m", query, **CONFIGS[kind])
    return ["build"]


@pytest.mark.long
@pytest.mark.parametrize("kind", [*CONFIGS, "seed", "snapshot"])
def test_retries_that_fail_at_each_statement_in_turn_leave_the_tables_of_a_calm_run(cluster, kind):
    def two_days(name, faults):
        sql(cluster, f"create schema {name}", f"create table {name}.counter as select 0 as n")
        sql(cluster, f"create table {name}.ledger (n bigint, note text)")
        project = Project(cluster, name, dict.fromkeys(["models", "seeds", "snapshots"], HOOKS))
        for file, text in {"package/dbt_faults.py": FAULTS, "struck": "", "macros/two_steps.sql": TWO_STEPS}.items():
            project.write(file, text)
        project.ok(*write_node(project, kind, 1))
        done, failures = project.dbt(*write_node(project, kind, 2), env=faults), 0
        while done.returncode:
            assert "no coordinator answers" in done.stdout, done.stdout
            done, failures = project.dbt("retry", env=faults), failures + 1
        assert failures >= 6 * len(faults)
        tables = f"select table_name from information_schema.tables where table_schema = '{name}'"
        questions = [f"select id, day from {name}.m", f"from {name}.counter", f"select n from {name}.ledger", tables]
        return [sorted(sql(cluster, it)) for it in questions]

    assert two_days("troubled", {"FAULTS": "1"}) == two_days("calm", {})


def test_a_retry_builds_a_table_that_was_edited_and_then_runs_its_post_hooks_again(cluster):
    project = Project(cluster)
    hooks = ["insert into {{ this }} values (0)", "select 1 // (max(n) - 1) from {{ this }}"]
    project.model("m", "select 1 as n", materialized="table", post_hook=hooks)
    assert project.dbt("run").returncode == 1
    project.model("m", "select 2 as n", materialized="table", post_hook=hooks)
    project.ok("retry")
    assert sql(cluster, "from shop.m order by 1") == ["0", "2"]


@pytest.mark.parametrize("edited", [0, 1])
def test_an_edited_hook_neither_loses_nor_doubles_the_row_of_its_neighbour(cluster, edited):
    sql(cluster, "create table marks (n int)")
    project, hooks = Project(cluster), ["delete from marks where n = (1)", "insert into marks values (1)"]
    project.model("m", "select 1 as n", materialized="incremental", post_hook=[*hooks, "from absent"])
    assert project.dbt("run").returncode == 1
    hooks[edited] = hooks[edited].replace("1", "1 + 0")
    project.model("m", "select 1 as n", materialized="incremental", post_hook=hooks)
    assert project.dbt("retry").returncode == edited
    assert sql(cluster, "from marks") == ["1"]


@pytest.mark.parametrize("failing", ["pre_hook", "post_hook"])
def test_a_retry_passes_over_nothing_that_a_restore_took_back(cluster, failing):
    sql(cluster, "create schema shop", "create table shop.m as select 1 as n")
    project, hooks = Project(cluster), {"pre_hook": [at_own_risk("delete from {{ this }}")], "post_hook": []}
    hooks[failing].append("from late")
    project.model("m", "select 2 as n", materialized="incremental", **hooks)
    assert project.dbt("run").returncode == 1
    sql(cluster, "restore shop.m to version as of 0", "create table late (n int)")
    assert "has been restored since" in project.dbt("retry").stdout
    assert sql(cluster, "from shop.m") == ["1"]


def test_a_table_is_not_called_built_after_its_edit_is_taken_back(cluster):
    project = Project(cluster)
    for n, command, hook in (1, "run", "from absent"), (2, "retry", "from absent"), (1, "retry", "select 1"):
        project.model("m", "select {{ env_var('N') }} as n", materialized="table", post_hook="{{ env_var('HOOK') }}")
        assert project.dbt(command, env={"N": str(n), "HOOK": hook}).returncode == 1


def test_a_retry_passes_over_hooks_that_make_and_drop_things(cluster):
    project = Project(cluster)
    project.write("in.csv", "n\n1\n")
    hook = f"""create schema work; create table work.files using csv location '{project.folder}/in.csv';
        create view work.v as from work.files; create table work.t as from work.v; alter table work.t rename to u;
        copy (select n, '{{{{ invocation_id }}}}' as try from work.u) to '{project.folder}/out' stored as delta
        options (mode 'append'); drop view work.v; drop table work.u"""
    project.model("m", "select 1 as n", materialized="table", post_hook=[hook, "from late"])
    assert "no table named late" in project.dbt("run").stdout
    sql(cluster, "create table late (n int)")
    project.ok("retry")
    assert sql(cluster, f"select n from '{project.folder}/out'") == ["1"]


@pytest.mark.parametrize(("old", "new"), [("view", "table"), ("view", "incremental"), ("table", "view")])
def test_a_view_that_becomes_a_table_is_never_missing(cluster, old, new):
    """dbt fails before the rename, and then after it."""
    sql(cluster, "create schema shop", f"create {old} shop.m as select 1 as n")
    project = Project(cluster)
    project.write("package/dbt_faults.py", FAULTS.replace("create|insert|merge|update|delete|drop|", ""))
    project.write("struck", "")
    project.model("m", "select 2 as n", materialized=new)
    for command, code, row in ("run", 1, "1"), ("retry", 1, "2"), ("retry", 0, "2"):
        assert project.dbt(command, env={"FAULTS": "1"}).returncode == code
        assert sql(cluster, "from shop.m") == [row]
