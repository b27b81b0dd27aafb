"""A retry has the first try's `invocation_id` and `run_started_at`, by way of a private function of dbt."""

import json
import re

import pytest
import tomllib
from harness import ROOT
from harness.dbt import Project
from harness.site import sql, warehouse

GATE = "create table gate as select 1 as one"
STAMP = "'{{ invocation_id }} {{ run_started_at }}'"


@pytest.fixture
def cluster(tmp_path):
    with warehouse(tmp_path) as cluster:
        yield cluster


def test_the_package_admits_only_the_minor_version_of_dbt_that_is_tested():
    tested = re.search(r"dbt-core==1\.(\d+)", (ROOT / "tests/dbt_adapter/requirements.txt").read_text())[1]
    admitted = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["optional-dependencies"]["dbt"]
    assert f"dbt-core>=1.{tested},<1.{int(tested) + 1}" in admitted


def test_every_template_of_every_retry_has_the_first_id_and_time_and_a_new_run_has_its_own(cluster):
    sql(cluster, "create table seen (stamp text)")
    log = f"insert into seen values ({STAMP})"
    # dbt renders a header of the project's file before it makes the adapter.
    project = Project(cluster, settings={"on-run-end": log, "models": {"+sql_header": log}})
    project.model("m", f"select {STAMP} as stamp from gate", materialized="table", post_hook=log)
    assert project.dbt("run").returncode == project.dbt("retry").returncode == 1
    sql(cluster, GATE)
    said = project.ok("retry", "--no-partial-parse")
    [stamp] = sql(cluster, "from shop.m")
    assert sql(cluster, "from seen") == [stamp] * 3
    assert f"keeps the first try's invocation_id, {stamp.split()[0]}" in said
    project.ok("run")
    assert not set(sql(cluster, "from shop.m")[0].split()[::2]) & set(stamp.split())


@pytest.mark.parametrize("source", ["values", "a table", "a table, after a delete"])
def test_a_retry_does_not_double_the_stamped_rows_of_on_run_start(cluster, source):
    sql(cluster, "create table runs (run text, is_over boolean)", "create table one as select 1 as n")
    hooks = [f"delete from runs where run = {STAMP}"] * ("delete" in source)
    hooks += [f"insert into runs select {STAMP}, false" + " from one" * (source != "values")]
    end = [f"create or replace table found as select 1 from runs where run = {STAMP}", "update runs set is_over = true"]
    project = Project(cluster, settings={"on-run-start": hooks, "on-run-end": end})
    project.model("m", "from gate", materialized="table")
    assert "no table named gate" in project.dbt("run").stdout
    sql(cluster, GATE)
    if source == "a table":
        assert "already has the rows that an earlier try inserted" in project.dbt("retry").stdout
    else:
        project.ok("retry")
        assert sql(cluster, "from shop.m") == sql(cluster, "from found") == ["1"]
    assert sql(cluster, "select count(*) from runs") == ["1"]


def test_a_retry_does_not_repeat_a_hook_that_reads_the_clock(cluster):
    sql(cluster, "create table log (time text)")
    hook = "insert into log values ('{{ modules.datetime.datetime.now(modules.pytz.utc) }}')"
    (project := Project(cluster)).model("m", "from gate", materialized="table", pre_hook=hook)
    assert "no table named gate" in project.dbt("run").stdout
    sql(cluster, GATE)
    project.ok("retry")
    assert sql(cluster, "select count(*) from log") == ["1"]


def test_no_retry_runs_without_the_first_id(cluster):
    """Its `sitecustomize` stands for another version of dbt."""
    (project := Project(cluster)).model("m", "from gate", materialized="table")
    assert "no table named gate" in project.dbt("run").stdout
    sql(cluster, GATE)
    results = json.loads((project.folder / "target/run_results.json").read_text())
    unused = "base.BaseContext._context_members_['invocation_id'].fget.__code__ = (lambda _: 'other').__code__"
    changed = "import dbt.cli.main, dbt.context.base as base\n"
    for change in f"{unused}; del base.get_invocation_id", unused:
        project.write("package/sitecustomize.py", changed + change)
        done = project.dbt("retry")
        assert done.returncode and "with this version of dbt" in done.stdout, done.stdout
    project.write("package/sitecustomize.py", "")
    results["metadata"]["env"].clear()
    project.write("target/run_results.json", json.dumps(results))
    assert "An older release" in project.dbt("retry").stdout
    assert cluster.run("from shop.m").returncode
