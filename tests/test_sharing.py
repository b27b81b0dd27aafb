"""Many users on one cluster: shares, priority, the queue, and queries that are too much for it."""

import socket
from collections import Counter

import pytest
from harness import Cluster, wait_for
from harness.clients import ENDLESS, TOKENS, as_user, flight, guarded_cluster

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
        hers, his = (cluster.submit("SELECT 1", env=as_user(user)) for user in ("alice", "bob"))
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
        queued = [cluster.submit(f"SELECT {number} AS n", env=alice) for number in range(2)]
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


VIEWS = "".join(f"CREATE VIEW v{n + 1} AS SELECT * FROM v{n} UNION ALL SELECT * FROM v{n};" for n in range(40))
CTES = ", ".join(f"v{n + 1} AS (SELECT * FROM v{n} UNION ALL SELECT * FROM v{n})" for n in range(40))
TEXT = "CAST(value AS VARCHAR)"


def nested(template, innermost, depth):
    for _ in range(depth):
        innermost = template.format(innermost)
    return innermost


def doubled(value, first):
    """Forty WITH queries, each of which makes `value` of the `s` before it."""
    steps = "".join(f", v{n + 1} AS (SELECT {value} AS s FROM v{n})" for n in range(40))
    return f"WITH v0 AS (SELECT {first} AS s FROM range(10000)){steps} SELECT count(DISTINCT s) FROM v40"


def many(template, count=900):
    return ", ".join(template.replace("#", str(number)) for number in range(2, 2 + count))


# Sorted, so that the value is made once and not by each expression that uses it.
WIDE = "(SELECT value AS id, repeat('x', 5000000 + value) AS v FROM range(2) ORDER BY v LIMIT 2)"
REPLACE = "replace({}, '1', '1111111111111111')"
NULLS = "array_repeat(CASE WHEN value < 0 THEN [value] END, 100000)"
LONG_NAME = f"named_struct('{'n' * 500_000}', value)"
HUGE = {
    "nested replace": f"SELECT max({nested(REPLACE, TEXT, 12)}) FROM range(10000)",
    "nested replace of a constant": "SELECT " + nested(REPLACE, "'1'", 12),
    "nested regexp_replace": "SELECT " + nested("regexp_replace({}, '', '1111111111111111', 'g')", "'1'", 12),
    "nested coalesce": f"SELECT {nested('coalesce({}, value + 1)', 'nullif(value, 1)', 30)} FROM range(3)",
    "text that doubles": doubled("s || s", TEXT),
    "a constant that doubles": doubled("concat(s, s)", "'a'"),
    "lists that double": doubled("s || s", "[value]"),
    "many constants": "SELECT " + ", ".join(f"repeat('a', {900_000 + n})" for n in range(2000)),
    "many copies of a value": f"SELECT {many('substr(v, #)')} FROM {WIDE}",
    "many arguments": f"SELECT id FROM {WIDE} WHERE greatest({many('substr(v, #)')}) > 'a'",
    "one value in many columns": f"SELECT {many('v AS c#')} FROM {WIDE}",
    "many aggregates": f"SELECT {many('max(v) FILTER (WHERE id <> #)')} FROM {WIDE}",
    "many windows": f"SELECT {many('first_value(v) OVER (ORDER BY id ROWS # PRECEDING)')} FROM {WIDE}",
    "many subqueries": "SELECT " + many("(SELECT repeat('x', 5000000 + value) FROM range(#) LIMIT 1) AS c#"),
    "a list of narrow items": "SELECT DISTINCT array_repeat(1::TINYINT, 50000000 + value) FROM range(1)",
    "a wide type": "SELECT (CASE WHEN value < 0 THEN [value] END)::BIGINT[300000000] IS NULL FROM range(1)",
    "a constant of a wide type": "SELECT NULL::BIGINT[1000000000]",
    "a long pattern": r"SELECT regexp_like('a', repeat('\w', 400000 + value)) FROM range(1)",
    "a long LIKE": "SELECT 'a' LIKE repeat('_%', 10000000 + value) FROM range(1)",
    "a long constant pattern": r"SELECT 'a' || value ~ repeat('\pL', 300000) FROM range(1)",
    "groups that nest": "SELECT regexp_match(repeat('x', 10000000 + value), repeat('(', 100) || '.*' || repeat(')', 100))"
    " IS NULL FROM range(1)",
    "many groups": "SELECT regexp_match(repeat('y', 1000 + value), repeat('(y?)', 4000)) FROM range(1)",
    "a long ILIKE": "SELECT 'a' ILIKE repeat('é', 7000000 + value) FROM range(1)",
    "lists that are padded": f"SELECT arrays_zip(range(3000000 + value), {many('[value + #]', 100)}) FROM range(1)",
    "a list of wide NULLs": f"SELECT array_resize([struct({many('value', 100)})], 3000000) FROM range(1)",
    "a long word for NULL": f"SELECT array_to_string({NULLS}, '', repeat('x', 100000)) FROM range(1)",
    "items of a wide type": f"SELECT {NULLS}::INT[10000][] FROM range(1)",
    "a long name for each item": f"SELECT array_repeat({LONG_NAME}, 100000)::VARCHAR FROM range(1)",
    "a long value for each row": "SELECT max(left(repeat((SELECT max('x' || value) FROM range(3)), 520000), value % 2))"
    " FROM range(1100)",
    "wide NULLs that pad": """
        SELECT f IS NULL FROM (SELECT unnest(l) AS f, unnest(range(200)) FROM (
            SELECT arrow_cast(CASE WHEN value < 0 THEN [[value]] END, 'List(FixedSizeList(1000000, Int64))') AS l
            FROM range(1)))""",
    "a deep list as a key": f"SELECT DISTINCT {nested('[{}]', 'range(3000000 + value)', 14)} FROM range(1)",
    "a step that turns back": "SELECT range(to_timestamp(value), to_timestamp(1e8), INTERVAL '1 month -30 days')"
    " FROM range(1)",
    "groups of wide NULLs": """
        SELECT count(f) FROM (
            SELECT value, first_value(arrow_cast(CASE WHEN value < 0 THEN [value] END, 'FixedSizeList(1000000, Int64)')) AS f
            FROM range(40) GROUP BY value)""",
    "many centroids": "SELECT approx_percentile_cont(value, 0.5, 9000000000000000) FROM range(10)",
    "a large cube": f"SELECT 1 FROM range(1) GROUP BY CUBE ({many('value + #', 26)})",
    "an alias in many places": f"""
        SELECT greatest({many("value + #", 5000)}) AS x FROM range(2) GROUP BY 1 HAVING greatest({many("x", 5000)}) > 0""",
    "a deep type": "SELECT NULL::INT" + "[]" * 400_000,
    "a deep ARRAY": "SELECT NULL::" + "ARRAY<" * 170_000,
    "a deep interval": "SELECT " + "INTERVAL " * 60_000 + "1",
    "one long value": "SELECT length(repeat(CAST(value AS VARCHAR), 2000000000)) FROM range(3)",
    "a batch of long values": "SELECT max(repeat(CAST(value AS VARCHAR), 50000)) FROM range(100000)",
    "a batch of long lists": "SELECT max(cardinality(range(value, 1000000))) FROM range(100000)",
    "a few long lists": "SELECT max(cardinality(range(value, 1000000))) FROM range(200)",
    "one large group": "SELECT cardinality(array_agg(value)) FROM range(150000000)",
    "one long text": "SELECT length(string_agg(CAST(value AS VARCHAR), ',')) FROM range(150000000)",
    "a long constant": "SELECT " + ", ".join(f"repeat('{n}', 2000000000)" for n in range(10)),
    "a long constant list": "SELECT cardinality(range(0, 100000000000))",
    "a long list of times": "SELECT range(DATE '1970-01-01'::TIMESTAMP, now()::TIMESTAMP, INTERVAL '1 second')",
    "a long script": "SELECT 1" + ",1" * 7_000_000,
    "deep brackets": "SELECT " + "(" * 100_000 + "1" + ")" * 100_000,
    "a long chain": "SELECT 1" + "+1" * 500_000,
    "a long chain of queries": "SELECT 1" + " UNION SELECT 1" * 60_000,
    "views that double": f"CREATE VIEW v0 AS SELECT 1 AS a; {VIEWS} SELECT count(*) FROM v40",
    "subqueries that double": f"WITH v0 AS (SELECT 1 AS a), {CTES} SELECT count(*) FROM v40",
    "braces that multiply": "SELECT * FROM '/" + "{0..999}" * 5 + ".csv'",
}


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
