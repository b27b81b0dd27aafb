"""A job fails only if no worker could do it."""

import time

import duckdb
from faults.mounts import worker_with_disk
from harness.command_line import made, rows
from harness.samples import write_hashes
from harness.site import Site, events, exit_code, kill, output_of, pause, resume, wait_for_worker, wait_until


def test_a_worker_without_the_input_fails_no_job_after_a_restart_of_the_coordinator(tmp_path):
    """The sound workers are paused only so that the broken one is the first to come back."""
    (tmp_path / "input").mkdir()
    (tmp_path / "input/t.csv").write_text("x\n1\n2\n")
    query = "SELECT sum(x) FROM 'input/t.csv'"
    with Site(tmp_path) as cluster:
        coordinator = cluster.coordinator()
        sound = cluster.workers(2, "--memory", "512MiB")
        cluster.worker("broken", "--memory", "512MiB", "--allow-read", tmp_path / "elsewhere")
        for job in ["control", "restarted"]:
            for name in ["w0", "w1", "broken"]:
                wait_for_worker(cluster, name, "ready")
            for worker in sound:
                pause(worker)
            if job == "restarted":
                coordinator.kill()
                coordinator.wait()
                cluster.coordinator(address=cluster.addresses[0])
                wait_for_worker(cluster, "broken", "ready")
            client = cluster.submit(job, query)
            exit_code(client, 3)
            for worker in sound:
                resume(worker)
            assert client.wait(60) == 0 and output_of(cluster, job).split()[-1] == "3", (
                f"{job}: {output_of(cluster, job)}"
            )


def write_wide_rows(path, key, rows):
    duckdb.sql(
        f"COPY (SELECT {key} AS k, repeat(md5(i::TEXT), 32) AS s FROM range({rows}) r(i)) "
        f"TO '{path}' (ROW_GROUP_SIZE 4000)"
    )


def test_a_short_pause_of_the_large_worker_fails_no_job(tmp_path):
    write_wide_rows(tmp_path / "t.parquet", "i % 3 = 0", 80_000)
    query = "SELECT length(string_agg(s, '')) AS n FROM 't.parquet' GROUP BY k ORDER BY n"
    expected = ["27307008", "54612992"]
    with Site(tmp_path) as cluster:
        cluster.coordinator()
        large = cluster.worker("large", "--slots", 2, "--memory", "2GiB")
        cluster.worker("small", "--memory", "128MiB")
        wait_for_worker(cluster, "large", "ready")
        wait_for_worker(cluster, "small", "ready")
        assert rows(cluster.run(query)) == expected

        pause(large)
        end = time.monotonic() + 20
        wait_for_worker(cluster, "large", "stalled")
        client = cluster.submit("paused", query)
        exit_code(client, end - time.monotonic())
        resume(large)
        assert client.wait(60) == 0 and output_of(cluster, "paused").split()[-2:] == expected, output_of(
            cluster, "paused"
        )


def test_an_urgent_job_goes_on_after_a_small_worker_has_handed_a_task_back(tmp_path):
    # The hashes make the last stage outlast a task of the other job, so that every worker gets a share of it.
    query = """SELECT length(whole) AS n FROM (SELECT string_agg(s, '') AS whole FROM 's3://wide/t.parquet' GROUP BY k)
               WHERE md5(whole) <> encode(sha512(whole), 'hex') || encode(sha384(whole), 'hex')"""
    long_query = "CREATE EXTERNAL TABLE t (x BIGINT) STORED AS CSV LOCATION 's3://many/'; SELECT sum(x) FROM t"
    for memory in ["1GiB", "128MiB"]:
        (folder := tmp_path / memory).mkdir()
        with Site(folder) as cluster:
            cluster.s3("wide", "many")
            write_wide_rows(folder / "s3/wide/t.parquet", "i % 12", 360_000)
            for number in range(3000):
                (folder / f"s3/many/{number}.csv").write_text("x\n1\n")
            cluster.coordinator()
            cluster.workers(2, "--memory", "1GiB")
            cluster.worker("third", "--memory", memory)
            wait_for_worker(cluster, "third", "ready")
            long_client = cluster.submit("long", long_query, "--option=task_bytes=1", "--option=priority=-1")
            wait_until(lambda: events(cluster, "long", "task_started"), "the long job to start")
            # This makes the other job long without using a core.
            cluster.store.misbehave(delay_ms=400)
            # The third worker need not get a task of the last stage at the first try.
            for job in ["urgent0", "urgent1", "urgent2", "urgent3"]:
                code = exit_code(cluster.submit(job, query, "--option=priority=1"), 45)
                assert long_client.poll() is None, "the long job has ended too soon"
                assert code == 0, f"with a third worker of {memory}: {output_of(cluster, job)}"
                assert output_of(cluster, job).split()[-12:] == ["30720000"] * 12
                if memory == "1GiB" or events(cluster, job, "task_stopped", cause="needs_memory"):
                    break


def test_small_workers_that_join_do_not_fail_a_job_that_an_idle_large_one_can_run(tmp_path):
    (tmp_path / "t.csv").write_text("n\n200000000\n")
    query, expected = "SELECT md5(repeat('x', n)) FROM 't.csv'", ["4f2a97196a0065beeb3ddb86beb4cb40"]
    with Site(tmp_path) as cluster:
        cluster.coordinator()
        cluster.worker("large", "--slots", 7, "--memory", "7GiB")
        wait_for_worker(cluster, "large", "ready")
        assert rows(cluster.run(query)) == expected

        for name in ["small0", "small1", "small2"]:
            cluster.worker(name, "--memory", "256MiB")
            wait_for_worker(cluster, name, "ready")
        assert rows(cluster.run(query)) == expected


def test_one_worker_that_cannot_use_the_overflow_fails_no_job_that_the_others_can_finish(tmp_path):
    write_hashes(tmp_path / "t", 1)
    query = """CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION 't';
               WITH r AS MATERIALIZED (SELECT * FROM t)
               SELECT count(*), length(max(a.c0) || max(c.c0)) FROM r a
               JOIN (SELECT c0, rank() OVER (ORDER BY c0) AS n FROM r) b ON a.c0 = b.c0 JOIN r c ON c.id = b.n"""
    with Site(tmp_path) as cluster:
        cluster.s3("overflow", arguments=["--access-key", "test", "--secret-key", "test"])
        cluster.coordinator("--overflow", "s3://overflow/")
        for name in ["w0", "w1", "w2"]:
            worker_with_disk(cluster, name, "4m", "--slots", 1, "--memory", "512MiB")
            wait_for_worker(cluster, name, "ready")
        assert rows(cluster.run(query, task_bytes=1_000_000)) == ["299999,64"]

        cluster.env["AWS_SECRET_ACCESS_KEY"] = "outdated"
        worker_with_disk(cluster, "broken", "4m", "--slots", 1, "--memory", "512MiB")
        wait_for_worker(cluster, "broken", "ready")
        code = exit_code(cluster.submit("broken-too", query, "--option=task_bytes=1000000"), 100)
        assert not events(cluster, "broken-too", "saved_output_lost"), "sound saved outputs were given up"
        assert code == 0 and output_of(cluster, "broken-too").split()[-1] == "299999,64", output_of(
            cluster, "broken-too"
        )[-300:]


def test_a_smaller_worker_that_is_the_last_finds_the_top_rows_of_each_key(tmp_path):
    query = """CREATE EXTERNAL TABLE t STORED AS PARQUET LOCATION 's3://wide/';
               SELECT count(*), sum(length(s)) FROM (SELECT *, row_number() OVER (PARTITION BY k ORDER BY s) AS n
                   FROM t) WHERE n = 1"""
    with Site(tmp_path) as cluster:
        cluster.s3("wide")
        write_wide_rows(tmp_path / "s3/wide/t.parquet", "i % 3000", 300_000)
        cluster.coordinator()
        small = cluster.worker("small", "--memory", "256MiB")
        wait_for_worker(cluster, "small", "ready")
        assert rows(cluster.run(query)) == ["3000,3072000"]
        small.kill()
        wait_for_worker(cluster, "small", None)

        large = cluster.worker("large", "--memory", "2GiB")
        wait_for_worker(cluster, "large", "ready")
        cluster.store.misbehave(delay_ms=1500)
        client = cluster.submit("replaced", query)
        wait_until(lambda: events(cluster, "replaced", "task_started"), "the job to start")
        large.kill()
        cluster.store.misbehave()
        cluster.worker("small", "--memory", "256MiB")
        assert client.wait(90) == 0 and output_of(cluster, "replaced").split()[-1] == "3000,3072000", output_of(
            cluster, "replaced"
        )


def test_one_worker_without_its_file_of_certificates_fails_no_job(tmp_path):
    query = "CREATE EXTERNAL TABLE t (x BIGINT) STORED AS CSV LOCATION 's3://input/'; SELECT sum(x) FROM t"
    with Site(tmp_path) as cluster:
        cluster.s3("input")
        for number in range(8):
            (tmp_path / f"s3/input/{number}.csv").write_text("x\n1\n")
        cluster.coordinator()
        cluster.workers(1, "--memory", "512MiB")
        assert rows(cluster.run(query, task_bytes=4)) == ["8"]

        broken = cluster.worker("broken", "--memory", "512MiB", env={"AWS_CA_BUNDLE": str(tmp_path / "secrets/ca.pem")})
        # To refuse to start would be fair.
        wait_until(lambda: broken.poll() is not None or len(cluster.ask("workers")) == 2, "the broken worker")
        assert rows(cluster.run(query, task_bytes=4)) == ["8"]


def wide_query(folder):
    """A whole batch outgrows a worker of 256 MiB, and a smaller batch does not."""
    (made(folder / "input") / "t.csv").write_text("n\n" + "".join(f"{50_000 + it}\n" for it in range(8192)))
    return "SELECT count(DISTINCT md5(repeat('x', n))) FROM 'input/t.csv'"


def test_a_large_worker_without_the_input_fails_no_job_that_a_small_one_can_finish(tmp_path):
    query = wide_query(tmp_path)
    with Site(tmp_path) as site:
        site.coordinator()
        site.workers(2, "--memory", "256MiB")
        assert rows(site.run(query, "--job-id", "control")) == ["8192"]
        assert any("overran" in it["cause"] for it in events(site, "control", "task_stopped"))

        site.worker("large", "--memory", "2GiB", "--allow-read", tmp_path / "elsewhere")
        wait_for_worker(site, "large", "ready")
        assert rows(site.run(query)) == ["8192"]


def test_a_task_that_idle_small_workers_can_finish_does_not_wait_for_a_busy_large_one(tmp_path):
    query = wide_query(tmp_path)
    (tmp_path / "long.csv").write_text("n\n1000000\n")
    with Site(tmp_path) as site:
        site.coordinator()
        small = site.workers(2, "--memory", "256MiB")
        assert rows(site.run(query)) == ["8192"]
        kill(*small)
        wait_until(lambda: not site.ask("workers"), "the small workers to go")

        site.worker("large", "--memory", "2GiB")
        endless = "SELECT levenshtein(repeat('a', n), repeat('b', n)) FROM 'long.csv'"
        other = site.submit("long", endless, "--option=priority=-1")
        wait_until(lambda: events(site, "long", "task_started"), "the long job to start")
        site.workers(2, "--memory", "256MiB")
        wait_for_worker(site, "w1", "ready")
        code = exit_code(site.submit("urgent", query, "--option=priority=1"), 20)
        assert other.poll() is None
        assert code == 0, output_of(site, "urgent")
