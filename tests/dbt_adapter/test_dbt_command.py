"""The `dbt` command as a user runs it: by the guide, with credentials, and through faults."""

import signal

import pytest
import yaml
from harness import Process, run_local
from harness.clients import ENDLESS, TOKENS, guarded_cluster
from harness.commits import crash_at
from harness.documents import blocks, run_shell, with_free_ports
from harness.warehouse import with_warehouse

# Python leaves SIGINT ignored if its parent did, as a shell does for a command in the background.
DBT = "import signal, dbt.cli.main; signal.signal(signal.SIGINT, signal.default_int_handler); dbt.cli.main.cli()"


def start(home, env, folder, model, **target):
    """Starts `dbt run` on a project whose one model is `m`."""
    (folder / "models").mkdir(parents=True, exist_ok=True)
    (folder / "models/m.sql").write_text(model)
    (folder / "dbt_project.yml").write_text("{name: shop, profile: shop}")
    profile = {"target": "it", "outputs": {"it": {"type": "reweave", **target}}}
    (folder / "profiles.yml").write_text(yaml.safe_dump({"shop": profile}))
    return Process([home / "bin/python", "-c", DBT, "run"], folder / "output", env=env, cwd=folder)


def live_jobs(cluster, text):
    return [job["id"] for job in cluster.records("jobs") if job["state"] == "running" and text in str(job)]


def test_the_guide(home, env, tmp_path):
    prelude = f'dbt() {{ {home}/bin/python -c "{DBT}" "$@"; }}\nexport REWEAVE_LISTEN=127.0.0.1:7420 REWEAVE_WORKERS=2'
    script = with_free_ports("\n".join([prelude, *blocks("docs/dbt.md", "sh")]), {})
    stdout, _ = run_shell(script, tmp_path, {name: value for name, value in env.items() if name != "PATH"})
    [expected] = blocks("docs/dbt.md", "output")
    assert expected in stdout


def test_a_profiles_token_tls_and_options_are_used(home, env, tmp_path):
    arguments = ["--warehouse", tmp_path / "cluster/output/warehouse"]
    with guarded_cluster(tmp_path / "cluster", tls=True, workers=1, coordinator_arguments=arguments) as cluster:
        target = {"coordinator": cluster.address, "tls_ca": cluster.env["REWEAVE_TLS_CA"], "options": {"priority": 1}}
        with start(home, env, tmp_path / "shop", "select 1 as n", token="mistaken", **target) as dbt:
            assert dbt.wait() != 0 and "token" in dbt.output()
        with start(home, env, tmp_path / "shop", "select 1 as n", token=TOKENS["bob"], **target) as dbt:
            assert dbt.wait() == 0, dbt.output()
        jobs = cluster.records("jobs")
    assert {(job["user"], job["priority"]) for job in jobs} == {("bob", 1)}
    assert any(job["id"].startswith("dbt-model.shop.m-") for job in jobs)
    assert TOKENS["bob"] not in (tmp_path / "shop/logs/dbt.log").read_text()


def test_deduplicate_keeps_rows_that_have_a_null(home, env, tmp_path):
    # A stand-in for the package, which finds its macro in the same way.
    package = tmp_path / "shop/dbt_packages/dbt_utils"
    (package / "macros").mkdir(parents=True)
    (package / "dbt_project.yml").write_text("{name: dbt_utils}")
    (package / "macros/deduplicate.sql").write_text(
        "{% macro deduplicate(a, b, c) %}{{ adapter.dispatch('deduplicate', 'dbt_utils')(a, b, c) }}{% endmacro %}"
        "{% macro default__deduplicate(a, b, c) %}select * from {{ a }} where note is not null{% endmacro %}"
    )
    model = """{{ config(materialized='table') }}
        with scans as (select * from (values (1, 1, 'old'), (1, 2, null), (2, 3, 'only')) as t(id, n, note))
        {{ dbt_utils.deduplicate('scans', 'id', 'n desc') }}"""
    with (
        with_warehouse(tmp_path / "cluster", workers=1) as cluster,
        start(home, env, tmp_path / "shop", model, coordinator=cluster.address) as dbt,
    ):
        assert dbt.wait() == 0, dbt.output()
        assert cluster.query("SELECT n FROM m ORDER BY n").rows[0].to_pylist() == [2, 3]


def test_ctrl_c_cancels_the_job(home, env, tmp_path):
    model = "{{ config(materialized='table') }}" + ENDLESS
    with (
        with_warehouse(tmp_path / "cluster", workers=1) as cluster,
        start(home, env, tmp_path / "shop", model, coordinator=cluster.address) as dbt,
    ):
        [job] = dbt.wait_until(lambda: live_jobs(cluster, "dbt-model"), "the model to run")
        dbt.signal(signal.SIGINT)
        assert dbt.wait() != 0
        assert cluster.records("status", job)[0]["state"] == "cancelled"


@pytest.mark.parametrize("step", ["after_intent", "after_commit"])
def test_an_append_lands_once_when_a_standby_takes_over_its_commit(home, env, tmp_path, step):
    table = "CREATE TABLE m AS SELECT 1 AS n"
    run_local(tmp_path, table, workers=1, arguments=["--warehouse", tmp_path / "cluster/warehouse"])
    model = "{{ config(materialized='incremental') }} select 2 as n"
    with (
        with_warehouse(tmp_path / "cluster", workers=1, coordinators=2, coordinator_env=crash_at(step)) as cluster,
        start(home, env, tmp_path / "shop", model, coordinator=cluster.address) as dbt,
    ):
        assert dbt.wait() == 0, dbt.output()
        assert cluster.coordinator.process.wait() == -9
        assert cluster.query("SELECT n FROM m ORDER BY n").rows[0].to_pylist() == [1, 2]
