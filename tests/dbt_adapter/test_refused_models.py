"""A model that cannot be stored as it is declared fails, and leaves its table."""

import json

import pytest
from harness.command_line import both
from harness.dbt import DAYS, MICROBATCH, Project, at_own_risk
from harness.open_bugs import open_bug
from harness.site import sql, warehouse


@pytest.mark.parametrize("by", ["sql", "dbt"])
def test_a_view_does_not_replace_the_table_that_it_reads(tmp_path, by):
    for folder, reads_it in both(tmp_path):
        with warehouse(folder) as cluster:
            sql(cluster, "create schema shop", *(f"create table shop.{it} as select 1 as n" for it in ("m", "other")))
            sql(cluster, f"create view shop.clean as from shop.{'m' if reads_it else 'other'} where n > 0")
            if by == "sql":
                cluster.run("alter view shop.clean rename to m replace table")
            else:
                (project := Project(cluster)).model("m", "select * from shop.clean", materialized="view")
                project.dbt("run")
            assert sql(cluster, "from shop.m") == ["1"]


@pytest.mark.parametrize("node", ["model", "seed"])
def test_a_varchar_takes_no_longer_text(tmp_path, node):
    with warehouse(tmp_path) as cluster:
        project = Project(cluster)
        for code, status in [("äbc", 0), ("abcd", 1)]:
            if node == "seed":
                entry = {"config": {"column_types": {"code": "VARCHAR(3)"}}}
                project.write("seeds/m.csv", f"code\n{code}\n")
            else:
                entry = {"columns": [{"name": "code", "data_type": "varchar(3)"}]}
                project.model("m", f"select '{code}' as code", materialized="table", contract={"enforced": True})
            project.write(f"{node}s/all.yml", json.dumps({f"{node}s": [{"name": "m", **entry}]}))
            done = project.dbt("build")
            assert done.returncode == status, done.stdout
        assert "is too long" in done.stdout
        assert sql(cluster, "from shop.m") == ["äbc"]


REMOVALS = [
    "delete from {{ this }} where day = 1",
    "insert into log values (1); DELETE /* all */ FROM Shop.{{ this.name }}",
    "with old as (select 1 as day) delete from {{ this }} where day in (from old)",
    "truncate table {{ this }}",
    "drop table if exists {{ this }}",
    "drop schema shop cascade",
    "update {{ this }} set day = null",
    "insert overwrite {{ this }} select 2",
    "insert into {{ this }} replace where true select 2",
    "create or replace table {{ this }} as select 2 as day",
    "merge into {{ this }} using (select 1 as d) on day = d when matched then delete",
    "restore {{ this }} to version as of 0",
    "alter view shop.other rename to {{ this }} replace table",
    "{% if execute %}{% do run_query('delete from ' ~ this) %}{% endif %}",
]


def test_a_model_that_fails_keeps_the_day_that_its_pre_hook_deletes(tmp_path):
    configs = [{"pre_hook": it} for it in REMOVALS] + [{"sql_header": f"delete from shop.m{len(REMOVALS)};"}]
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table log (n int)", "create view shop.other as select 2 as day")
        project = Project(cluster)
        for at, config in enumerate(configs):
            sql(cluster, f"create table shop.m{at} as select 1 as day")
            project.model(f"m{at}", "from absent", materialized="table" if at % 2 else "incremental", **config)
        said = project.dbt("run").stdout
        for at in range(len(configs)):
            assert f'would remove or change rows of "reweave"."shop"."m{at}"' in said, configs[at]
            assert sql(cluster, f"from shop.m{at}") == ["1"], configs[at]
        assert "delete+insert" in said and sql(cluster, "from log") == []


def test_a_pre_hook_may_add_rows_or_change_another_table_or_accept_the_risk(tmp_path):
    hooks = [
        at_own_risk("delete from {{ this }} where day = 1"),
        "delete from m where day in (from {{ this }}); optimize {{ this }}",
        "with new as (select 2) insert into {{ this }} from new",
        "merge into {{ this }} using (select 3 as d) on day = d when not matched then insert values (d)",
    ]
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select 1 as day", "create table m as from shop.m")
        (project := Project(cluster)).model("m", "select 4 as day", materialized="incremental", pre_hook=hooks)
        project.ok("run")
        assert sql(cluster, "from shop.m order by 1") == ["2", "3", "4"]


OWN = """{% materialization own, default %}
    {% do run_hooks(pre_hooks, inside_transaction=false) %}{% do run_hooks(pre_hooks) %}
    {% call statement('main') %}{{ create_table_as(false, this, sql) }}{% endcall %}
    {% do run_hooks(post_hooks) %}{{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}"""


def test_nor_may_a_models_text_or_the_pre_hook_of_an_own_materialization_remove_its_rows(tmp_path):
    delete, in_text = "delete from {{ this }} where day = 1", REMOVALS[-1] + " from absent"
    refused = {
        "hooked": ("from absent", {"materialized": "own", "pre_hook": delete}),
        "headed": ("from absent", {"materialized": "own", "sql_header": "delete from shop.headed;"}),
        "own": (in_text, {"materialized": "own"}),
        "plain": (in_text, {"materialized": "incremental"}),
        "batched": (in_text, MICROBATCH | {"event_time": "day"}),
    }
    with warehouse(tmp_path) as cluster:
        sql(
            cluster, "create schema shop", *(f"create table shop.{it} as select 1 as day" for it in [*refused, "risky"])
        )
        (project := Project(cluster)).write("macros/own.sql", OWN)
        for name, (query, config) in refused.items():
            project.model(name, query, **config)
        project.model(
            "risky", "from range(3) t (day)", materialized="own", pre_hook=at_own_risk(delete), post_hook=delete
        )
        project.dbt("run", *DAYS)
        # dbt puts a batch's error only there.
        said = (project.folder / "logs/dbt.log").read_text()
        for name in refused:
            assert sql(cluster, f"from shop.{name}") == ["1"], name
            assert f'would remove or change rows of "reweave"."shop"."{name}"' in said, name
        assert sql(cluster, "from shop.risky order by 1") == ["0", "2"]


RELOADS = {
    "before": """{% do run_query('delete from ' ~ this) %}
        {% call statement('main') %}insert into @ {{ sql }}{% endcall %}""",
    "within": "{% call statement('main') %}truncate @; insert into @ {{ sql }}{% endcall %}",
    "alone": """{% call statement('main') %}delete from @{% endcall %}
        {% do run_query('insert into ' ~ this ~ ' ' ~ sql) %}""",
    "made": """{% call statement('main') %}create table if not exists @ (id bigint); delete from @{% endcall %}
        {% do run_query('insert into ' ~ this ~ ' ' ~ sql) %}""",
    "merged": """{% call statement('main') %}merge into @ using (select 1 as k) on id = k when matched then delete
        {% endcall %}{% do run_query('insert into ' ~ this ~ ' ' ~ sql) %}""",
    "closed": """{% call statement('main') %}update @ set id = -id{% endcall %}
        {% do run_query('insert into ' ~ this ~ ' ' ~ sql) %}""",
    "blank": """{% call statement('main') %}create or replace table @ (id bigint){% endcall %}
        {% do run_query('insert into ' ~ this ~ ' ' ~ sql) %}""",
    "added": """{% call statement('main') %}insert into @ from @ limit 0{% endcall %}
        {% do run_query('delete from ' ~ this) %}{% do run_query('insert into ' ~ this ~ ' ' ~ sql) %}""",
    "after": """{% call statement('main') %}from @{% endcall %}
        {% do adapter.drop_relation(load_cached_relation(this)) %}
        {% do run_query(create_table_as(false, this, sql)) %}""",
}


def test_a_model_that_fails_leaves_its_rows(tmp_path):
    with warehouse(tmp_path) as cluster:
        names, project = [*RELOADS, "dropping"], Project(cluster)
        sql(cluster, "create schema shop", *(f"create table shop.m_{it} as select 1 as id" for it in names))
        for name, steps in RELOADS.items():
            end = "{{ return({'relations': [this.incorporate(type='table')]}) }}{% endmaterialization %}"
            steps = steps.replace("@", "{{ this }}")
            project.write(f"macros/{name}.sql", f"{{% materialization {name}, default %}}{steps}{end}")
            project.model(f"m_{name}", "from absent", materialized=name)
        drop = "{% do run_query('drop schema shop cascade') if execute %}"
        project.model("m_dropping", f"{drop} from absent", materialized="table")
        said = project.dbt("run").stdout
        for name in names:
            assert sql(cluster, f"from shop.m_{name}") == ["1"], name
            assert f'would remove or change rows of "reweave"."shop"."m_{name}"' in said, name


@open_bug("loss", "the table is empty")
def test_a_main_that_overwrites_with_no_rows_does_not_leave_a_failed_model_empty(tmp_path):
    steps = """{% call statement('main') %}insert overwrite {{ this }} select 1 where false{% endcall %}
        {% do run_query('insert into ' ~ this ~ ' ' ~ sql) %}"""
    with warehouse(tmp_path) as cluster:
        sql(cluster, "create schema shop", "create table shop.m as select 1 as id")
        project = Project(cluster)
        project.write("macros/own.sql", f"{{% materialization own, default %}}{steps}{{% endmaterialization %}}")
        project.model("m", "from absent", materialized="own")
        assert project.dbt("run").returncode
        assert sql(cluster, "from shop.m") == ["1"], "the table is empty"


TIDY_STEPS = {
    "staged": """{% do run_query('create or replace table stage as ' ~ sql) %}
        {% call statement('main') %}insert overwrite {{ this }} from stage; drop table stage{% endcall %}
        {% do run_hooks(post_hooks) %}""",
    "pruned": """{% call statement('main') %}insert into {{ this }} {{ sql }}{% endcall %}
        {% do run_hooks(post_hooks) %}""",
}


def test_an_own_materialization_may_drop_its_stage_and_prune_in_a_post_hook(tmp_path):
    with warehouse(tmp_path) as cluster:
        project, end = Project(cluster), "{{ return({'relations': [this.incorporate(type='table')]}) }}"
        sql(cluster, "create schema shop", *(f"create table shop.{it} as select 1 as id" for it in TIDY_STEPS))
        for name, steps in TIDY_STEPS.items():
            macro = f"{{% materialization {name}, default %}}{steps}{end}{{% endmaterialization %}}"
            project.write(f"macros/{name}.sql", macro)
            # The hook spares the old row of `staged`, which only its overwrite removes.
            hook = "delete from {{ this }} where id " + ("= 3" if name == "staged" else "<> 2")
            project.model(name, "select unnest([2, 3]) as id", materialized=name, post_hook=hook)
        project.ok("run")
        assert sql(cluster, "from shop.staged union all from shop.pruned") == ["2", "2"]
        assert sql(cluster, "select count(*) from information_schema.tables where table_name = 'stage'") == ["0"]
