"""A retry of dbt leaves the tables of a calm run."""

import signal
from datetime import UTC, datetime, timedelta

import pytest
from harness.command_line import both, command
from harness.dbt import DAYS, EVENTS, MICROBATCH, SLOW, Project, at_own_risk
from harness.site import Site, sql, wait_until, warehouse


def test_dbt_retry_does_not_double_the_rows_of_a_hook(tmp_path):
    hooks = ["insert into shop.ledger select * from {{ this }}", "select * from shop.late"]
    model = f"{{{{ config(materialized='incremental', post_hook={hooks!r}) }}}} select 100 as cents"
    for folder, fails_first in both(tmp_path):
        with warehouse(folder) as cluster:
            project = Project(cluster)
            project.model("m", model)
            sql(cluster, "CREATE SCHEMA shop", "CREATE TABLE shop.ledger (cents BIGINT)")
            assert not fails_first or project.dbt("run").returncode == 1
            sql(cluster, "CREATE TABLE shop.late (n INT)")
            done = project.dbt("retry" if fails_first else "run")
            assert sql(cluster, "FROM shop.ledger") == ["100"], done.stdout


@pytest.fixture
def cluster(tmp_path):
    with warehouse(tmp_path, workers=2) as cluster:
        yield cluster


def test_a_retry_keeps_the_older_rows_of_the_models_that_follow(cluster):
    def three_days(name, *flags):
        project = Project(cluster, name)
        project.model(
            "first",
            "select {{ env_var('DAY') }} as day",
            materialized="incremental",
            post_hook="select 1 // {{ env_var('WELL') }}",
        )
        project.model("second", "select max(day) as day from {{ ref('first') }}", materialized="incremental")
        sql(
            cluster,
            f"create schema {name}",
            *(f"create table {name}.{it} as from (values (1), (2)) t (day)" for it in ("first", "second")),
        )
        assert project.dbt("run", *flags, env={"DAY": "3", "WELL": "0"}).returncode == 1
        project.ok("retry", env={"DAY": "3", "WELL": "1"})
        return sql(cluster, f"from {name}.second order by 1")

    assert three_days("usual") == ["1", "2", "3"]
    assert three_days("uncached", "--no-populate-cache") == ["1", "2", "3"]


def test_a_retry_of_a_full_refresh_keeps_the_batches_that_had_succeeded(cluster):
    def four_batches(name, *flags):
        project = Project(cluster, name)
        project.model("events", EVENTS, materialized="table", event_time="seen")
        project.model(
            "daily",
            "select *, 1 // (id - {{ env_var('BAD') }}) as x from {{ ref('events') }}",
            event_time="seen",
            **MICROBATCH,
        )
        assert "PARTIAL SUCCESS (3/4)" in project.dbt("run", *DAYS, *flags, env={"BAD": "3"}).stdout
        project.dbt("retry", env={"BAD": "0"})
        return sql(cluster, f"select id from {name}.daily where id <> 3 order by 1")

    assert four_batches("usual") == ["1", "2", "4"]
    assert four_batches("refreshed", "--full-refresh") == ["1", "2", "4"]


class StalledStore(Site):
    """The view `source` reads a bucket. The coordinator's gateway to it answers, and the workers' is paused."""

    def __enter__(self):
        try:
            self._start()
        except BaseException:
            self.__exit__()
            raise
        return self

    def _start(self):
        self.folder.mkdir()
        self.s3("input")
        (self.folder / "s3/input/source.csv").write_text("id,state\n1,old\n")
        self.gateway, stalled = self.store.process, dict(self.env)
        self.s3()
        self.leader = self.coordinator("--warehouse", self.folder / "warehouse")
        for name in "abcd":
            self.worker(name, "--memory", "512MiB", env=stalled)
        wait_until(lambda: len(self.ask("workers")) == 4, "the workers")
        sql(self, "create view source as from 's3://input/source.csv'")
        self.gateway.signal(signal.SIGSTOP)

    def running_job(self):
        def running():
            return [
                job["id"]
                for job in self.ask("jobs")
                if job["state"] == "running" and job["table_name"] and "source" in job["script"]
            ]

        return wait_until(running, "the model's job")[0]

    def outlast(self, project, *argv):
        """Kills the coordinator while the command makes a table, and restarts it once dbt has given up. Returns the
        job's id.
        """
        dbt, job = project.start("dbt", *argv), self.running_job()
        # Once this is confirmed, the job is in the log too.
        sql(self, "create schema logged")
        self.leader.kill()
        assert dbt.wait(60) == 1 and "go on with `dbt retry`" in (self.folder / "dbt.log").read_text()
        self.coordinator("--warehouse", self.folder / "warehouse", address=self.addresses[0])
        sql(self, "select 1")
        return job

    def let_end(self, job):
        self.gateway.signal(signal.SIGCONT)
        wait_until(lambda: self.ask("status", job)[0]["ended_ms"], "the first try's job")


def test_a_retry_ends_the_earlier_job_of_a_table_model(tmp_path):
    def rebuild(folder, cancels):
        with StalledStore(folder) as cluster:
            project = Project(cluster, patience="2s")
            project.model("report", "from source", materialized="table")
            job = cluster.outlast(project, "run")
            if cancels:
                assert command("cancel", job, *cluster.target).returncode == 0
            sql(cluster, "create or replace view source as select 1 as id, 'new' as state")
            project.ok("retry")
            assert sql(cluster, "select state from shop.report") == ["new"]
            cluster.let_end(job)
            return sql(cluster, "select state from shop.report")

    assert rebuild(tmp_path / "cancelled", cancels=True) == ["new"]
    assert rebuild(tmp_path / "left", cancels=False) == ["new"]


def last_week(project, query, **config):
    """Makes the microbatch model `daily` of one row a day, with the ids 0 to 6, and 6 for today."""
    begin = str(datetime.now(UTC).date() - timedelta(6))
    project.model(
        "events",
        f"select value as id, date_add(date '{begin}', value) as day from range(7)",
        materialized="table",
        event_time="day",
    )
    project.model("daily", query, event_time="day", **MICROBATCH | {"begin": begin} | config)


def test_a_retry_of_a_first_build_runs_every_batch(tmp_path):
    def week(folder, commits):
        with StalledStore(folder) as cluster:
            project = Project(cluster, patience="2s")
            last_week(project, "select e.* from {{ ref('events') }} e, source where state = 'old'")
            job = cluster.outlast(project, "run")
            if not commits:
                assert command("cancel", job, *cluster.target).returncode == 0
            cluster.let_end(job)
            return (
                "refused" if project.dbt("retry").returncode else sql(cluster, "select id from shop.daily order by id")
            )

    assert week(tmp_path / "cancelled", commits=False) == list("0123456")
    assert week(tmp_path / "committed", commits=True) in (list("0123456"), "refused")


def retry_elsewhere(folder, hook, still_runs):
    """Appends the id 1 to a table with the id 0, and retries on a second cluster. Returns the retry's exit code,
    and the ids.
    """
    with StalledStore(folder) as first, Site(folder / "second") as second:
        second.folder.mkdir()
        second.env = first.env
        second.coordinator("--warehouse", folder / "warehouse")
        second.workers(1, "--memory", "512MiB")
        sql(first, "create schema shop", "create table shop.m as select 0 as id, 'old' as state")
        hooks = [at_own_risk(SLOW), at_own_risk(hook)]
        projects = [Project(it, settings={"models": {"+pre_hook": hooks}}, patience="2s") for it in (first, second)]
        for project in projects:
            project.model("m", "from source", materialized="incremental")
        job = first.outlast(projects[0], "run")
        projects[1].write("target/run_results.json", (projects[0].folder / "target/run_results.json").read_text())
        if still_runs:
            with projects[1].held("retry") as retry:
                first.let_end(job)
        else:
            first.let_end(job)
            retry = projects[1].dbt("retry")
        return retry.returncode, sql(second, "select id from shop.m order by id")


def test_a_retry_on_another_cluster_keeps_the_days_rows(tmp_path):
    hook = "delete from {{ this }} where id = 1"
    assert retry_elsewhere(tmp_path / "ended", hook, still_runs=False) == (0, ["0", "1"])
    assert retry_elsewhere(tmp_path / "running", hook, still_runs=True)[1] == ["0", "1"]


def test_a_retry_does_not_call_a_dropped_table_built(cluster):
    def retry(name, *repair):
        project = Project(cluster, name)
        project.model("m", "select 1 as n", materialized="incremental", post_hook="select 1 // {{ env_var('WELL') }}")
        assert project.dbt("run", env={"WELL": "0"}).returncode == 1
        sql(cluster, *repair, "select 1")
        return project.dbt("retry", env={"WELL": "1"}).returncode, cluster.run(f"from {name}.m").stdout.split()

    assert retry("kept") == (0, ["n", "1"])
    assert retry("dropped", "drop table dropped.m") in [(0, ["n", "1"]), (1, [])]
