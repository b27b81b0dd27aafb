"""An `INSERT` that every try comes by leaves its rows once, or fails the retry, however they are stamped."""

import pytest
from harness.dbt import DAYS, EVENTS, MICROBATCH, Project
from harness.site import sql, warehouse

GATE = "create table gate as select 1 as one"
STAMP = "'{{ local_md5(invocation_id) }}'"
ADD = f"insert into @ values ({STAMP}, false, now())"
COPY = f"insert into @ select {STAMP}, false, now() from gate_free"
CLEAR, FINISH = f"delete from @ where run = {STAMP}", f"update @ set is_over = true where run = {STAMP}"
# Its text is another once the gate is there.
CHANGING = ADD.replace("false", "{{ adapter.get_relation('reweave', 'public', 'gate') is none }}")
PRUNE = "delete from @ where run = 'oldest'"
MERGE = "merge into @ using (select %s as id) on run = id when matched then "
KEYLESS_MERGE = f"merge into @ using (select {STAMP} as id) on false when not matched then insert (run) values (id)"
# For each table: its statements in `on-run-start`, those in `on-run-end`, and how many of its rows a model must find.
SETTLED = {
    "untouched": ([ADD], [], 1),
    "twice": ([ADD, ADD], [], 2),
    "finished": ([ADD], [FINISH], 1),
    "pruned": ([ADD], [PRUNE], 1),
    "merged": ([ADD], [MERGE % "'oldest'" + "delete"], 1),
    "rewritten": ([ADD], ["create or replace table @ as from @"], 1),
    "released": ([ADD], [CLEAR], 1),
    "released_twice": ([ADD, ADD], [CLEAR], 2),
    "emptied": ([ADD], ["truncate @"], 1),
    "restored": ([ADD], ["restore @ to version as of 0"], 1),
    "cleared": ([CLEAR, COPY, ADD], [], 2),
    "cleared_when_finished": ([CLEAR, COPY], [FINISH], 1),
    "nothing_added": ([COPY + " where false"], [], 0),
    "clocked": ([ADD.replace("now()", "'{{ modules.datetime.datetime.now(modules.pytz.utc) }}'")], [], 1),
    "at_the_end": ([], [ADD], 1),
    "changed_and_cleared": ([CLEAR, CHANGING], [], 1),
    "changed_and_cleared_at_the_end": ([], [CLEAR, CHANGING], 1),
    "created_or_appended": (
        [f"create or append table @ as select {STAMP} as run, false as is_over, now() as seen"],
        [],
        1,
    ),
    "merged_without_a_key": ([KEYLESS_MERGE], [], 1),
    "with_a_verb_in_a_text": ([ADD.replace("false", "'a replace where b' = ''")], [], 1),
}


@pytest.fixture
def cluster(tmp_path):
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create table gate_free as select 1 as n")
        yield cluster


def failed_run(cluster, tables):
    rows = "select unnest(['oldest', 'older']) as run, false as is_over, now() as seen"
    sql(cluster, *(f"create table {name} as {rows}" for name in tables))
    start, end = ([it.replace("@", name) for name, hooks in tables.items() for it in hooks[at]] for at in (0, 1))
    counts = [f"select '{name}' as name, count(*) as n from {name} where run = {STAMP}" for name in tables]
    # A retry's model may not read what `on-run-end` has changed, so this counts right after the model.
    count = "create or replace table found as " + " union all ".join(counts)
    project = Project(cluster, settings={"on-run-start": start, "on-run-end": [count, *end]})
    project.model("m", "from gate", materialized="table")
    assert "no table named gate" in project.dbt("run").stdout
    return project


@pytest.mark.long
def test_the_rows_of_a_hook_are_there_once_in_each_try(cluster):
    project = failed_run(cluster, SETTLED)
    assert "ERROR=1 " in project.dbt("retry").stdout
    sql(cluster, GATE)
    project.ok("retry")
    assert sorted(sql(cluster, "from found")) == sorted(f"{name},{it[2]}" for name, it in SETTLED.items())
    assert sql(cluster, "select count(*) from at_the_end") == ["3"]
    assert sql(cluster, "select count(*) from changed_and_cleared_at_the_end") == ["3"]


@pytest.mark.parametrize(
    "hooks",
    [
        ([ADD], [FINISH, PRUNE]),
        ([ADD], [MERGE % STAMP + "update set is_over = true"]),
        ([], [COPY]),
        ([CHANGING], []),
        ([], [CHANGING]),
    ],
    ids=["finished and pruned", "merged", "a query's rows at the end", "another text", "another text at the end"],
)
def test_a_retry_fails_rather_than_add_rows_that_may_be_there(cluster, hooks):
    project = failed_run(cluster, {"runs": hooks})
    sql(cluster, GATE)
    done = project.dbt("retry")
    assert done.returncode and "the rows that an earlier try inserted" in done.stdout, done.stdout
    assert sql(cluster, "select count(*) from runs where run not like 'old%'") == ["1"]


@pytest.mark.parametrize("place", ["macro", "variable", "nowhere"])
def test_it_holds_in_a_models_text_if_any_template_asks_for_the_id_or_time(cluster, place):
    sql(cluster, "create table seen (run text)")
    time = "{{ run_started_at.strftime('%j %f') }}"
    project = Project(cluster, settings={"vars": {"stamp": time if place == "variable" else "none"}})
    stamp = time if place == "macro" else "{{ var('stamp') }}"
    project.write("macros/stamp.sql", f"{{% macro stamp() %}}{stamp}{{% endmacro %}}")
    insert = """{% do run_query("insert into seen values ('" ~ stamp() ~ "')") %}"""
    project.model("m", insert + "select run from seen, gate", materialized="table")
    assert "no table named gate" in project.dbt("run").stdout
    sql(cluster, GATE)
    project.ok("retry")
    assert len(sql(cluster, "from shop.m")) == (2 if place == "nowhere" else 1)


@pytest.mark.long
def test_nor_do_the_post_hooks_that_follow_a_failed_batch_repeat_it(cluster):
    sql(cluster, "create table log (run text)", "create table archive (id bigint)")
    log, archive = f"insert into log values ({STAMP})", f"insert into archive select id from shop.m where run = {STAMP}"
    gate = "{{ ', gate' if model.batch and model.batch.id == '20270102' }}"
    (project := Project(cluster)).model("events", EVENTS, event_time="seen")
    query = f"select id, seen, {STAMP} as run from {{{{ ref('events') }}}} {gate}"
    project.model("m", query, event_time="seen", pre_hook=log, post_hook=[log, archive], **MICROBATCH)
    assert project.dbt("run", *DAYS).returncode == 1
    sql(cluster, GATE)
    assert "already has the rows that an earlier try inserted" in project.dbt("retry").stdout
    assert sql(cluster, "select (select count(*) from log), (select count(*) from archive)") == ["2,3"]
    sql(cluster, "delete from archive")
    project.ok("retry")
    assert sql(cluster, "select (select count(*) from log), (select count(*) from archive)") == ["2,4"]
