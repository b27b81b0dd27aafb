"""Many users on one cluster: shares, priority, the queue, and queries that are too much for it."""

import socket
from collections import Counter

import pytest
from harness import Cluster, wait_for
from harness.clients import ENDLESS, TOKENS, as_user, flight, guarded_cluster
from harness.huge import HUGE, many

FILES = 150
SMALL_TASKS = {"task_bytes": 1}


@pytest.fixture(scope="module")
def many_tasks(tmp_path_factory):
    """A folder, and a query that spends a task of the same cost on each of its files."""
    folder = tmp_path_factory.mktemp("files")
    for number in range(FILES):
        (folder / f"{number}.csv").write_text(f"n\n{number:04}\n")
    table = f"CREATE EXTERNAL TABLE t (n VARCHAR) STORED AS CSV LOCATION '{folder}/';"
    return folder, f"{table} SELECT max(sha512(repeat(n, 500000))) FROM t"


def states(cluster):
    return Counter(job["state"] for job in cluster.records("jobs"))


def race(folder, many_tasks, contenders):
    """Runs a job for each (user, priority). Returns how many tasks each started while all had tasks left."""
    files, query = many_tasks
    with guarded_cluster(folder, read=[files], workers=0, slots=12, memory="4GiB") as cluster:
        jobs = [
            cluster.submit(query, env=as_user(user), options=SMALL_TASKS | {"priority": priority})
            for user, priority in contenders
        ]
        wait_for(lambda: states(cluster)["queued"] == len(jobs), "the jobs to wait for a worker")
        cluster.add_worker()
        return starts_side_by_side(jobs, "w1")


def starts_side_by_side(jobs, worker):
    started = [job.wait().events.of("task_started") for job in jobs]
    starts = [[it["time_ms"] for it in events if (it["stage"], it["worker"]) == (0, worker)] for events in started]
    assert all(len(times) >= FILES for times in starts)
    begin, end = max(map(min, starts)), min(map(max, starts))
    return [sum(begin <= time <= end for time in times) for times in starts]


def test_more_jobs_bring_a_user_no_more_slots(tmp_path, many_tasks):
    *alice, bob = race(tmp_path, many_tasks, [("alice", 0)] * 4 + [("bob", 0)])
    assert 0.5 < sum(alice) / bob < 2, "shares by job would give alice four times as many"
    assert min(alice) > max(alice) / 2


def test_priority_goes_first_and_starves_nobody(tmp_path, many_tasks):
    urgent, other = race(tmp_path, many_tasks, [("admin", 1), ("bob", 0)])
    assert urgent > 2 * other > FILES / 20


def test_a_running_job_gets_the_share_of_its_new_priority_and_keeps_it_through_a_restart(tmp_path, many_tasks):
    files, query = many_tasks
    with guarded_cluster(tmp_path, read=[files], workers=0, slots=12, memory="4GiB") as cluster:
        jobs = [cluster.submit(query, env=as_user(user), options=SMALL_TASKS) for user in ("alice", "bob")]
        wait_for(lambda: states(cluster)["queued"] == 2, "the jobs to wait for a worker")
        first = cluster.add_worker()
        wait_for(lambda: not states(cluster)["queued"], "the jobs to start")
        first.process.kill()
        [raised] = cluster.records("priority", jobs[0].id, 1)
        assert (raised["state"], raised["priority"]) == ("running", 1)
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        cluster.add_worker()
        urgent, other = starts_side_by_side(jobs, "w2")
        assert urgent > 2 * other
        assert cluster.records("status", jobs[0].id)[0]["priority"] == 1


def test_only_the_owner_or_an_admin_raises_a_priority_and_a_raised_job_leaves_the_queue(tmp_path):
    with guarded_cluster(tmp_path, workers=2, coordinator_arguments=["--max-running", 1]) as cluster:

        def refusal(user, job, priority):
            return cluster.command("priority", job.id, priority, "--token", TOKENS[user], check=False).stderr

        cluster.submit(ENDLESS, env=as_user("alice"))
        wait_for(lambda: states(cluster)["running"], "the first job to start")
        hers, his = (cluster.submit("SELECT * FROM range(1)", env=as_user(user)) for user in ("alice", "bob"))
        wait_for(lambda: states(cluster)["queued"] == 2, "two jobs to queue")
        assert "belongs to alice" in refusal("bob", hers, 1)
        assert "may ask for priority 0" in refusal("alice", hers, 1)
        assert "may ask for priority 1" in refusal("bob", his, 2)
        assert not refusal("alice", hers, -1)
        assert not refusal("bob", his, 1)
        his.wait()
        assert states(cluster)["queued"] == 1
        assert not refusal("admin", hers, 5)
        hers.wait()
        assert "has ended" in refusal("admin", hers, 6)


def test_a_priority_is_not_confirmed_before_its_job_is_saved(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        env = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{silent.getsockname()[1]}"}
        with Cluster(
            tmp_path, workers=0, env=env | {"AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b"}
        ) as cluster:
            job = cluster.submit("SELECT * FROM 's3://bucket/table.csv'")
            wait_for(lambda: states(cluster)["preparing"], "the job to wait for its files")
            refused = cluster.command("priority", job.id, 1, check=False)
            assert refused.returncode == 75 and "still preparing" in refused.stderr
            assert cluster.records("status", job.id)[0]["priority"] == 0


def test_past_the_limit_jobs_queue_and_past_the_queue_they_are_refused(tmp_path):
    limits = ["--max-running", 1, "--max-queued", 2]
    with guarded_cluster(tmp_path, workers=2, coordinator_arguments=limits) as cluster:
        alice = as_user("alice")
        hog = cluster.submit(ENDLESS, env=alice)
        wait_for(lambda: states(cluster)["running"], "the first job to start")
        queued = [cluster.submit(f"SELECT {number} AS n FROM range(1)", env=alice) for number in range(2)]
        wait_for(lambda: states(cluster)["queued"] == 2, "two jobs to queue")

        assert "queue of jobs is full" in cluster.run("SELECT 2 AS n", id="refused", env=alice, code=75).stderr
        with (
            flight(cluster, "alice") as connection,
            connection.cursor() as cursor,
            pytest.raises(Exception, match="queue of jobs is full"),
        ):
            cursor.execute("SELECT 1")
        cluster.run("SELECT 'the nightly job'", options={"priority": 1})
        assert states(cluster)["queued"] == 2

        cluster.command("cancel", hog.id)
        assert [job.wait().rows["n"][0].as_py() for job in queued] == [0, 1]
        assert cluster.run("SELECT 2 AS n", id="refused", env=alice).rows["n"].to_pylist() == [2]


def test_a_user_is_held_to_their_priority_and_their_part_of_the_queue(tmp_path):
    with guarded_cluster(tmp_path, workers=1, slots=2, coordinator_arguments=["--max-per-user", 1]) as cluster:
        for user, priority, code in [("alice", -1, 0), ("alice", 1, 2), ("bob", 1, 0), ("bob", 2, 2), ("admin", 9, 0)]:
            result = cluster.run("SELECT 1", env=as_user(user), options={"priority": priority}, code=code)
            assert ("may ask for priority" in result.stderr) == (code == 2)
        urgent = {"adbc.flight.sql.rpc.call_header.reweave-option-priority": "1"}
        with (
            flight(cluster, "alice", **urgent) as connection,
            connection.cursor() as cursor,
            pytest.raises(Exception, match="may ask for priority 0"),
        ):
            cursor.execute("SELECT 1")

        cluster.submit(ENDLESS, env=as_user("alice"))
        wait_for(lambda: states(cluster)["running"], "the first job to start")
        assert "full for alice" in cluster.run("SELECT 1", env=as_user("alice"), code=75).stderr
        cluster.run("SELECT 1", env=as_user("bob"))


def test_queries_do_not_push_a_named_job_off_the_list(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        cluster.run("SELECT 1", id="last-night")
        cluster.command("sql", "-c", "SELECT 1;" * 210)
        wait_for(lambda: len(cluster.records("jobs")) <= 201, "the queries to be archived")
        assert cluster.records("jobs")[-1]["id"] == "last-night"


@pytest.mark.parametrize("name", HUGE)
def test_a_huge_query_harms_only_itself(tmp_path, name):
    """It may fail or succeed. The limit on each node stands for its container's, and protects this machine."""
    with Cluster(tmp_path, workers=2, memory="512MiB", coordinator_arguments=["--planning-time", "10s"]) as cluster:
        limits = {cluster.coordinator: 2**30} | dict.fromkeys(cluster.workers.values(), 2**29)
        job = cluster.submit(HUGE[name])

        def has_ended():
            for node, limit in limits.items():
                assert node.running, f"{node} exited:\n{node.process.output()[-2000:]}"
                assert node.process.resident_bytes() < limit, f"{node} would have been killed"
            return not job.client.running

        if name == "a batch of long lists":
            # It is 800 GB of honest work. So it is watched while it computes after its overrun, and then cancelled.
            def cpu_s():
                return sum(node.process.cpu_s() for node in cluster.workers.values())

            wait_for(lambda: has_ended() or cpu_s() > 10, "the query to have computed for a while")
            assert cluster.events(job).of("task_stopped", cause="overran: ran out of memory")
            cluster.command("cancel", job.id)
        wait_for(has_ended, "the query to end")
        assert job.wait(None).code in (0, 1, 2)
        assert cluster.query("SELECT sum(value) AS n FROM range(100)").rows["n"].to_pylist() == [4950]
        assert has_ended()


def test_a_task_that_fills_its_worker_is_stopped_and_its_neighbour_is_not(tmp_path):
    with Cluster(tmp_path, workers=1, slots=2, memory="512MiB") as cluster:
        neighbour = cluster.submit(ENDLESS)
        wait_for(lambda: states(cluster)["running"], "the first job to start")
        for name in ("many copies of a value", "many aggregates"):
            assert "ran out of memory" in cluster.run(HUGE[name], code=1).stderr
        assert cluster.query("SELECT 1 AS n").rows["n"].to_pylist() == [1]
        events = cluster.events(neighbour)
        assert neighbour.client.running and events.of("task_started") and not events.of("task_stopped")


def test_a_type_that_doubles_is_given_up(tmp_path):
    def structs(levels):
        steps = ", ".join(f"v{n + 1} AS (SELECT struct(s, s) AS s FROM v{n})" for n in range(levels))
        return f"WITH v0 AS (SELECT value AS s FROM range(2)), {steps} SELECT count(s) AS n FROM v{levels}"

    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "3s"]) as cluster:
        assert cluster.query(structs(8)).rows["n"].to_pylist() == [2]
        result = cluster.submit(structs(14)).wait(None)
        assert result.code == 2 or (result.code == 0 and result.rows["n"].to_pylist() == [2])
        assert "too much time" in cluster.run(structs(40), code=2).stderr


def test_an_error_quotes_only_the_ends_of_a_long_value(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        error = cluster.run("SELECT (repeat('é', 1000000 + value) || 'z')::INT FROM range(1)", code=1).stderr
        assert len(error) < 10_000 and "Cannot cast string 'éé" in error and "ééz' to value of Int32" in error


def test_small_subqueries_leave_their_room_to_a_large_one(tmp_path):
    small = many("(SELECT max(value + #) FROM range(9))", 9).replace("), (", ") + (")
    query = f"SELECT cardinality((SELECT array_agg(value) FROM range(600000))) + {small} AS n"
    with Cluster(tmp_path, workers=1) as cluster:
        assert cluster.query(query).rows["n"].to_pylist() == [600_000 + sum(range(10, 19))]
