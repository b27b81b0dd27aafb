"""A retry notices what has changed since the earlier try, and nothing that has not."""

import pytest
from harness.command_line import both
from harness.dbt import Project
from harness.site import sql, warehouse

GATE = "create table gate as select 1 as one"
OPEN = "create function gate() returns boolean return true"
# Without the function, the run fails after it has stored its rows, at the MERGE.
SYNCED = {
    "materialized": "incremental",
    "on_schema_change": "sync_all_columns",
    "unique_key": "id",
    "incremental_predicates": ["gate()"],
}
HISTORY = """{% macro get_incremental_history_sql(it) %}
    update {{ it.target_relation }} set is_open = false, changed = 2
    where id in (select id from {{ it.temp_relation }});
    insert into {{ it.target_relation }} select new.* from {{ it.temp_relation }} as new, gate
{% endmacro %}"""
NEWER = "from (values (1, true, 2)) t (id, is_open, changed) where changed > (select max(changed) from shop.m)"


def test_a_retrys_post_hook_keeps_the_stored_rows_that_have_the_earlier_id(tmp_path):
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, 'old' as run")
            project, hook = Project(cluster), "delete from {{ this }} where run <> '{{ invocation_id }}'"
            project.model("m", "select 2 as id, '{{ invocation_id }}' as run, 0 as added", post_hook=hook, **SYNCED)
            assert not fails or project.dbt("run").returncode == 1
            sql(cluster, OPEN)
            done = project.dbt("retry" if fails else "run")
            assert fails and done.returncode or sql(cluster, "select id from shop.m") == ["2"]


@pytest.mark.parametrize("trigger", ["tidied", "tagged"])
def test_a_retry_does_not_compute_a_strategys_rows_from_the_half_changed_table(tmp_path, trigger):
    tidy = """{% macro tidy() %}{% if execute %}
        {% for row in run_query("select table_name from information_schema.tables where table_name like '%dbt_tmp%'") %}
        drop table shop.{{ row[0] }};
        {% endfor %}{% endif %}{% endmacro %}"""
    config = {"materialized": "incremental", "incremental_strategy": "history"}
    for folder, is_on in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, true as is_open, 1 as changed")
            project = Project(cluster, settings={"on-run-end": "{{ tidy() }}"} if is_on and trigger == "tidied" else {})
            project.write("macros/all.sql", HISTORY + tidy)
            project.model("m", NEWER, **config)
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            if is_on and trigger == "tagged":
                project.model("m", NEWER, tags=["nightly"], **config)
            done = project.dbt("retry")
            assert is_on and done.returncode or sql(cluster, "select count(*) from shop.m where is_open") == ["1"]


@pytest.mark.parametrize("edited", ["ephemeral", "var"])
def test_a_retry_builds_a_stamped_table_anew_whose_query_has_changed(tmp_path, edited):
    """The post-hook is a check, which the first rows fail. The user mends them."""
    for folder, is_stamped in both(tmp_path):
        with warehouse(folder) as cluster:
            project, stamp = Project(cluster, settings={"vars": {"rate": 1}}), "{{ invocation_id }}" * is_stamped
            project.model("rates", "select 1 as n", materialized="ephemeral")
            source = "{{ ref('rates') }}" if edited == "ephemeral" else "(select {{ var('rate') }} as n)"
            project.model("m", f"select n, '{stamp}' as run from {source}", materialized="table", post_hook="from gate")
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            if edited == "var":
                project = Project(cluster, settings={"vars": {"rate": 2}})
            else:
                project.model("rates", "select 2 as n", materialized="ephemeral")
            project.ok("retry")
            assert sql(cluster, "select n from shop.m") == ["2"]


def test_a_retry_does_not_put_its_stored_rows_over_those_of_a_later_run(tmp_path):
    """Monday's run fails, Tuesday's succeeds, and then the scheduler retries Monday's."""
    for folder, adds_column in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, 1 as changed")
            sql(cluster, "create table source as select 1 as id, 2 as changed" + ", 0 as added" * adds_column)
            project = Project(cluster)
            project.model("m", "from source where changed > (select max(changed) from {{ this }})", **SYNCED)
            assert project.dbt("run").returncode == 1
            sql(cluster, OPEN, "update source set changed = 3")
            project.ok("run", "--target-path", "tuesday")
            assert sql(cluster, "select changed from shop.m") == ["3"]
            project.dbt("retry")
            assert sql(cluster, "select changed from shop.m") == ["3"]


def test_a_retrys_post_hook_keeps_rows_whose_stamp_comes_from_a_var(tmp_path):
    time = "{{ run_started_at.strftime('%Y%m%d%H%M%S') }}"
    stamp = "{{ var('batch') }}"
    rows, hooks = f"select 2 as n, '{stamp}' as loaded", ["from gate", f"delete from shop.m where loaded < '{stamp}'"]
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as n, '2000' as loaded")
            project = Project(cluster, settings={"vars": {"batch": time}})
            project.model("m", rows, materialized="incremental", post_hook=hooks)
            assert not fails or "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            project.dbt("retry" if fails else "run")
            assert "2" in sql(cluster, "select n from shop.m")


def test_a_temporary_function_may_have_the_name_of_its_model(tmp_path):
    for folder, is_namesake in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create table discount as select 1 as n")
            project, name = Project(cluster, schema="public"), "discount" if is_namesake else "rebate"
            header = f"create temporary function {name}(x bigint) returns bigint return x - 1;"
            project.model("discount", f"select {name}(3) as n", materialized="incremental", sql_header=header)
            project.ok("run")
            assert sql(cluster, "from discount order by n") == ["1", "2"]


def test_a_retry_goes_on_after_a_pre_hook_that_keeps_the_old_table(tmp_path):
    for folder, renames in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as n")
            keep = "alter table shop.m rename to shop.old" if renames else "create table shop.old as from shop.m"
            hooks = {"pre_hook": ["drop table if exists shop.old", keep], "post_hook": "insert into gate values (2)"}
            (project := Project(cluster)).model("m", "select 2 as n", materialized="table", **hooks)
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            project.ok("retry")


def test_a_retry_runs_the_same_post_hooks_for_a_view_that_became_incremental(tmp_path):
    hooks = ["insert into log values ({{ 1 if is_incremental() else 0 }})", "from gate"]
    for folder, fails in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create view shop.m as select 1 as n", "create table log (n bigint)")
            (project := Project(cluster)).model("m", "select 2 as n", materialized="incremental", post_hook=hooks)
            assert not fails or "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            project.ok("retry" if fails else "run")
            assert sql(cluster, "from log") == ["1"]


def test_nothing_is_lost_that_pre_hooks_have_taken_from_the_inbox(tmp_path):
    """The retry fails, since the inbox has changed, and the run that it advises loads all."""
    stamp = "{{ run_started_at.strftime('%Y%m%d%H%M%S') }}"
    hooks = {
        "pre_hook": [f"insert into stage select id, '{stamp}' from inbox", "delete from inbox"],
        "post_hook": "delete from stage",
    }
    for folder, adds_column in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id")
            sql(cluster, "create table inbox as select 2 as id", "create table stage (id bigint, loaded text)")
            project = Project(cluster)
            project.model("m", f"select id {', loaded' * adds_column} from stage", **hooks, **SYNCED)
            assert project.dbt("run").returncode == 1
            sql(cluster, OPEN, "insert into inbox values (3)")
            assert "has been changed since an earlier try prepared it. Use `dbt run`" in project.dbt("retry").stdout
            project.ok("run")
            assert sql(cluster, "select id from shop.m order by 1") == list("123")


def test_a_retry_does_not_use_stored_rows_after_an_edit_of_an_ephemeral_model(tmp_path):
    for folder, adds_column in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", "create table shop.m as select 1 as id, 1 as n")
            (project := Project(cluster)).model("m", "select * from {{ ref('staged') }}", **SYNCED)
            rows = "select 1 as id, %d as n" + ", 0 as added" * adds_column
            project.model("staged", rows % 2, materialized="ephemeral")
            assert project.dbt("run").returncode == 1
            sql(cluster, OPEN)
            project.model("staged", rows % 3, materialized="ephemeral")
            done = project.dbt("retry")
            assert adds_column and done.returncode or sql(cluster, "select n from shop.m") == ["3"]


def test_a_retry_goes_on_where_a_source_has_a_column_named_invocation_id(tmp_path):
    hook = "insert into audit select '{{ invocation_id }}', count(*) from {{ this }}, gate"
    for folder, is_namesake in both(tmp_path):
        with warehouse(folder) as cluster:
            project = Project(cluster, settings={"models": {"+post-hook": hook}})
            column = "invocation_id" if is_namesake else "call_id"
            sql(cluster, "create table audit (run text, n bigint)", f"create table calls as select 7 as {column}")
            project.model("m", f"select {column} from calls", materialized="incremental")
            assert "no table named gate" in project.dbt("run").stdout
            sql(cluster, GATE)
            project.ok("retry")


def test_a_retry_runs_an_audit_hook_that_is_set_in_the_models_file(tmp_path):
    """The model's rows hold no stamp, and the hook does not read them."""
    hook = "insert into audit values ('{{ this }}', '{{ invocation_id }}')"
    for folder, is_in_file in both(tmp_path):
        with warehouse(folder) as cluster:
            project = Project(cluster, settings={} if is_in_file else {"models": {"+post-hook": hook}})
            project.model("m", "select 1 as n", materialized="incremental", post_hook=[hook] * is_in_file)
            assert "no table named audit" in project.dbt("run").stdout
            sql(cluster, "create table audit (model text, run text)")
            project.ok("retry")
            assert sql(cluster, "select count(*) from audit") == ["1"]


def test_a_retry_builds_a_table_anew_with_a_mended_var_although_its_hook_is_stamped(tmp_path):
    for folder, is_stamped in both(tmp_path):
        with warehouse(folder) as cluster:
            project, stamp = Project(cluster), "{{ invocation_id }}" * is_stamped
            hook = f"select '{stamp}' from gate"
            project.model("m", "select {{ var('rate') }} as n", materialized="table", post_hook=hook)
            assert "no table named gate" in project.dbt("run", "--vars", "rate: 1").stdout
            sql(cluster, GATE)
            project.ok("retry", "--vars", "rate: 2")
            assert sql(cluster, "from shop.m") == ["2"]


def test_a_retry_does_not_double_a_hook_after_the_macro_of_a_later_one_is_mended(tmp_path):
    macro = "{%% macro audit() %%} insert into %s values ('%s') {%% endmacro %%}"
    for folder, is_stamped in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create table archive (n bigint)", "create table log (run text)")
            project, stamp = Project(cluster), "{{ invocation_id }}" * is_stamped
            hooks = ["insert into archive select n from {{ this }}", "{{ audit() }}"]
            project.model("m", "select 2 as n", materialized="table", post_hook=hooks)
            project.write("macros/audit.sql", macro % ("lgo", stamp))
            assert "no table named lgo" in project.dbt("run").stdout
            project.write("macros/audit.sql", macro % ("log", stamp))
            project.ok("retry")
            assert sql(cluster, "from archive") == ["2"]
