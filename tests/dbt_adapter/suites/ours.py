"""What docs/dbt.md promises beyond dbt's suites."""

import csv
import io
from datetime import date, datetime
from decimal import Decimal

import pytest
from dbt.adapters.reweave.columns import sql_type
from dbt.adapters.reweave.statements import split
from dbt.tests.util import run_dbt, run_dbt_and_capture, write_file


def build(name, sql, *flags, passes=True, **config):
    write_file(f"{{{{ config(**{config!r}) }}}}\n{sql}", "models", f"{name}.sql")
    return run_dbt_and_capture(["run", "--select", name, *flags], expect_pass=passes)[1]


def ask(project, sql):
    return project.run_sql(sql, fetch="all")


def rows(project, name):
    return ask(project, f"select * from {{schema}}.{name} order by all")


def versions(project, name):
    return len(ask(project, f"describe history {{schema}}.{name}"))


class TestStrategies:
    OLD = "from (values (1, 'a', 10), (2, 'a', 20), (3, 'b', 30)) t (id, day, n) -- A comment."
    # The columns come in another order, and the model reads its own table and its header's function.
    NEW = "select day, plus(n) as n, id from {{ this }} where id = 2 union all select 'c', 40, 4 -- A comment."
    HEADER = "create temporary function plus(x bigint) returns bigint return x + 1;"

    @pytest.fixture(scope="class")
    def macros(self):
        two_steps = """{% macro get_incremental_two_steps_sql(it) %}
            delete from {{ it.target_relation }} where id in (select id from {{ it.temp_relation }});
            insert into {{ it.target_relation }} by name select * from {{ it.temp_relation }}
        {% endmacro %}"""
        return {"two_steps.sql": two_steps}

    @pytest.mark.parametrize(
        ("strategy", "amounts", "commits"),
        [
            ("append", [10, 20, 21, 30, 40], 1),
            ("merge", [10, 21, 30, 40], 1),
            ("delete+insert", [10, 21, 30, 40], 1),
            ("insert_overwrite", [21, 30, 40], 1),
            ("two_steps", [10, 21, 30, 40], 2),
        ],
    )
    def test_strategy(self, project, strategy, amounts, commits):
        name = "by_" + strategy.replace("+", "_")
        config = {"incremental_strategy": strategy, "unique_key": "id", "partition_by": "day"}
        for sql in (self.OLD, self.NEW):
            build(name, sql, materialized="incremental", sql_header=self.HEADER, **config)
        assert rows(project, name) == [(n // 10, "-aabc"[n // 10], n) for n in amounts]
        assert versions(project, name) == 1 + commits
        assert not [it for it in project.get_tables_in_schema() if "dbt_tmp" in it]

    @pytest.mark.parametrize(("partition_by", "advice"), [(None, "needs partition_by"), ("day", "--full-refresh")])
    def test_only_the_tables_own_partitions_are_overwritten(self, project, partition_by, advice):
        config = {"materialized": "incremental", "incremental_strategy": "insert_overwrite"}
        build("fine", self.OLD, partition_by=["day", "id"], **config)
        assert advice in build("fine", self.OLD, partition_by=partition_by, passes=False, **config)

    def test_a_change_of_columns_keeps_the_rows_and_the_partitions(self, project):
        config = {"materialized": "incremental", "partition_by": "day", "on_schema_change": "sync_all_columns"}
        build("changing", self.OLD, **config)
        new = "select 4.5::decimal(5, 1) as id, 'c' as day, [named_struct('A b', md5(''))] as tags"
        build("changing", new, **config)
        tags = [{"A b": "d41d8cd98f00b204e9800998ecf8427e"}]
        old = [(1, "a", None), (2, "a", None), (3, "b", None)]
        assert rows(project, "changing") == [*old, (Decimal("4.5"), "c", tags)]
        assert ["day"] in ask(project, "describe detail {schema}.changing")[0]
        build("changing", new, **config | {"on_schema_change": "fail"})

    def test_a_microbatch_replaces_its_own_day_even_by_nothing(self, project):
        events = "select date_add(date '2027-01-01', value) as day from range(3)"
        config = {"incremental_strategy": "microbatch", "event_time": "day", "batch_size": "day", "begin": "2027-01-01"}
        for condition, start, end, *flags in [("true", 1, 4, "--full-refresh"), ("false", 2, 3)]:
            build("events", f"{events} where {condition}", event_time="day")
            flags += [f"--event-time-start=2027-01-0{start}", f"--event-time-end=2027-01-0{end}"]
            build("daily", "select e.day from {{ ref('events') }} e", *flags, materialized="incremental", **config)
        assert rows(project, "daily") == [(date(2027, 1, 1),), (date(2027, 1, 3),)]


class TestReplacing:
    @pytest.mark.parametrize(("old", "new"), [("table", "table"), ("view", "table"), ("table", "view")])
    def test_a_model_that_fails_leaves_what_was_there(self, project, old, new):
        build(f"{old}_{new}", "select 1 as n", materialized=old)
        failing = "select 1 // value as n from range(3)" if new == "table" else "select nothing"
        build(f"{old}_{new}", failing, materialized=new, passes=False)
        assert rows(project, f"{old}_{new}") == [(1,)]

    def test_a_view_does_not_replace_the_table_that_it_reads(self, project):
        build("own_source", "select 1 as n", materialized="table")
        assert "would read itself" in build("own_source", "from {{ this }}", materialized="view", passes=False)
        assert rows(project, "own_source") == [(1,)]

    def test_a_table_keeps_its_history_and_gets_its_grants(self, project):
        build("shared", "select 1 as n", materialized="table", grants={"insert": ["ann", "Bob"]})
        build("shared", "select 'x' as s", materialized="table", grants={"insert": ["Bob"], "delete": ["Bob"]})
        # The second run has revoked a grant, which adds a version without rows.
        assert versions(project, "shared") == 3
        grants = ask(project, "show grants on {schema}.shared")
        assert sorted(grants) == [("Bob", "DELETE"), ("Bob", "INSERT"), ("anonymous", "OWNER")]

    def test_hooks_may_declare_files_and_hold_several_statements(self, project, tmp_path):
        (tmp_path / "a.csv").write_text("s\nfile\n")
        before = f"create external table files stored as csv location '{tmp_path}/a.csv'"
        after = {"sql": "insert into {{ this }} values (';'); optimize {{ this }}; -- Done.", "transaction": False}
        build("hooked", "from files", materialized="table", pre_hook=before, post_hook=after)
        assert rows(project, "hooked") == [(";",), ("file",)]


class TestContracts:
    @pytest.fixture(scope="class")
    def models(self):
        def model(name, kind, *constraints):
            column = {"name": "n", "data_type": kind, "constraints": list(constraints)}
            config = {"contract": {"enforced": True}, "on_schema_change": "fail"}
            return {"name": name, "config": config, "columns": [column]}

        models = [
            model("bound", "decimal(9, 2)", {"type": "not_null"}),
            model("checked", "bigint", {"type": "not_null"}, {"type": "check", "expression": "n::text <> '7'"}),
            model("keyed", "bigint") | {"constraints": [{"type": "primary_key", "columns": ["n"]}]},
            model("noted", "bigint", {"type": "unique", "warn_unenforced": False}),
        ]
        return {"schema.yml": {"models": models}} | {f"{it['name']}.sql": "select 1" for it in models}

    def test_types_are_checked(self, project):
        build("bound", "select 1::numeric(9, 2) as n", materialized="table")
        assert "mismatch" in build("bound", "select 1::numeric(9, 1) as n", materialized="table", passes=False)

    @pytest.mark.parametrize("kind", ["table", "incremental"])
    def test_a_row_that_breaks_a_constraint_fails_its_model(self, project, kind):
        build("checked", "select 1 as n", "--full-refresh", materialized=kind)
        for value, broken in ("null", "not_null"), ("7", "check"):
            query = f"from (values (2), ({value})) t (n)"
            assert f"breaks the constraint {broken}" in build("checked", query, materialized=kind, passes=False)
        assert rows(project, "checked") == [(1,)]

    def test_a_key_is_enforced_or_refused_unless_it_is_only_a_note(self, project):
        build("keyed", "select value as n from range(2)", materialized="table")
        assert "breaks the constraint" in build(
            "keyed", "select 1 as n from range(2)", materialized="table", passes=False
        )
        assert "cannot enforce" in build("keyed", "select 1 as n", materialized="incremental", passes=False)
        assert rows(project, "keyed") == [(0,), (1,)]
        build("noted", "select 1 as n", materialized="incremental")


class TestStatements:
    def test_a_header_runs_once_before_a_merge(self, project):
        project.run_sql("create table {schema}.runs (n int)")
        header = f"insert into {project.test_schema}.runs values (1)"
        for _ in range(2):
            build("merged", "select 1 as id", materialized="incremental", unique_key="id", sql_header=header + ";")
        assert len(rows(project, "runs")) == 2

    def test_a_declaration_that_swallows_a_statement_is_an_error(self, project):
        hook = "create temp view v as select 1 as n delete from {{ this }}"
        build("swallowed", "select 1 as n", materialized="table", post_hook=hook, passes=False)

    @pytest.mark.parametrize("kind", ["table", "view"])
    def test_what_looks_like_a_parameter_is_text(self, project, kind):
        build(f"text_{kind}", "select 'Dear ${name}' as s", materialized=kind)
        assert rows(project, f"text_{kind}") == [("Dear ${name}",)]

    def test_a_model_that_fails_changes_no_column(self, project):
        config = {"materialized": "incremental", "on_schema_change": "sync_all_columns"}
        build("narrowed", "select 1 as n, 2 as kept", **config)
        build("narrowed", "select 1 // value as n from range(2)", passes=False, **config)
        assert rows(project, "narrowed") == [(1, 2)]

    def test_a_batch_finds_the_rows_of_a_source_whose_event_time_is_text(self, project):
        build("texts", "from (values ('2027-01-01'), ('2027-01-02')) t (day)", event_time="day")
        config = {"incremental_strategy": "microbatch", "event_time": "day", "batch_size": "day", "begin": "2027-01-01"}
        flags = "--event-time-start=2027-01-01", "--event-time-end=2027-01-02"
        build("days", "select day::date as day from {{ ref('texts') }}", *flags, materialized="incremental", **config)
        assert rows(project, "days") == [(date(2027, 1, 1),)]


class TestSeeds:
    def test_a_column_keeps_its_type_unless_a_value_would_change(self, project):
        for line in "a1,1,2027-01-04,2027-01-04", "007,2.5,2027-01-04 10:00:00,":
            write_file(f"code,size,seen,gone\n{line}\n", "seeds", "typed.csv")
            run_dbt(["seed", "--select", "typed"])
        assert rows(project, "typed") == [("007", 2.5, datetime(2027, 1, 4, 10), None)]
        assert ask(project, "describe {schema}.typed")[-1][:2] == ("gone", "Date32")

    @pytest.mark.parametrize("count", [0, 8, 1500])
    def test_any_text_arrives_in_one_commit(self, project, count):
        texts = ["it's", "a\\b\\", "${x}", "é😀", 'two\n"lines"', "; --", "/* %s ?", "{{ x }}"]
        expected = [((1 << 60) + n, "." * 1000 + texts[n % 8], n / 4 if n % 2 else None) for n in range(count)]
        file = io.StringIO()
        csv.writer(file, lineterminator="\n").writerows([("id", "Some Text", "share"), *expected])
        write_file(file.getvalue(), "seeds", f"seed_{count}.csv")
        run_dbt(["seed", "--select", f"seed_{count}"])
        assert rows(project, f"seed_{count}") == expected
        assert versions(project, f"seed_{count}") == 1


class TestSnapshots:
    @pytest.mark.parametrize(("hard_deletes", "more"), [("invalidate", []), ("new_record", [(1, True)])])
    def test_a_deletion_is_recorded_where_updated_at_is_a_date(self, project, hard_deletes, more):
        snapshot = f"""{{% snapshot {hard_deletes} %}}
            {{{{ config(strategy='timestamp', unique_key='id', updated_at='day', hard_deletes='{hard_deletes}') }}}}
            select value as id, date '2020-01-01' as day from range({{{{ var('count') }}}})
        {{% endsnapshot %}}"""
        write_file(snapshot, "snapshots", "snapshot.sql")
        for count in (2, 1):
            run_dbt(["snapshot", "--vars", f"count: {count}"])
        current = ask(project, f"select id, dbt_valid_to is null from {{schema}}.{hard_deletes} order by all")
        assert current == [(0, True), (1, False), *more]
        assert versions(project, hard_deletes) == 2


@pytest.mark.parametrize(
    "inside", ["'a'';'", r"E'\';'", r"date'\'", '";"', "`;`", "$a$;$$;$a$", "q'[';]'", "-- ';\n", "/* /* */ ; */"]
)
def test_only_a_bare_semicolon_ends_a_statement(inside):
    assert [it.text for it in split(f"a {inside};; b ';'; -- c")] == [f"a {inside}", " b ';'"]


@pytest.mark.parametrize("text", ["/* a; drop table t", "select 'a; drop table t"])
def test_an_open_comment_or_quote_is_left_for_the_engine_to_refuse(text):
    assert [it.text for it in split(text)] == [text]


@pytest.mark.parametrize(
    ("arrow", "sql"),
    [
        ('Timestamp(ns, "+01:00")', "timestamptz"),
        ("Dictionary(Int32, Utf8)", "text"),
        ("FixedSizeList(2 x non-null Decimal128(10, 2), field: 'element')", "array<decimal(10,2)>"),
        (r'Struct("a\", (b": Boolean, "c": List(Date32))', 'struct<"a"", (b" boolean, "c" array<date>>'),
        ('Map("entries": non-null Struct("key": non-null Utf8, "value": Int64), unsorted)', "map<text, bigint>"),
    ],
)
def test_types_get_their_names_in_sql(arrow, sql):
    assert sql_type(arrow) == sql


@pytest.mark.parametrize(
    ("text", "writes", "target"),
    [
        ('insert into "reweave"."Shop"."a""b" values (1)', True, '"reweave"."Shop"."a""b"'),
        ("with a as (select 1) INSERT OVERWRITE TABLE Shop.T from a", True, '"reweave"."shop"."t"'),
        ("create table if not exists t (n int)", True, '"reweave"."public"."t"'),
        ("create or replace temp view v as select 1", False, '"reweave"."public"."v"'),
        ("delete from 's3://a/b'", True, "'s3://a/b'"),
        ("copy (select 1) to 'out'", True, "'out'"),
        ("with a as (select 1) from a", False, None),
    ],
)
def test_what_a_statement_changes(text, writes, target):
    assert [(it.writes, it.target) for it in split(text)] == [(writes, target)]
