"""Planning runs in child processes of the coordinator, so that a script which is hard to plan harms only itself."""

import contextlib
import json
import socket
import time

import psutil
import pytest
from harness import Cluster, wait_for
from harness.clients import flight
from harness.open_bugs import open_bug

MIB = 2**20
# Folding this constant takes many minutes, in one call that allocates nothing.
SLOW_TO_PLAN = "SELECT levenshtein(repeat('a', 900000), repeat('b', 900000))"
NO_TIME_LIMIT = ["--planning-time", "1h"]


def doubling(levels):
    """Writing the macros out doubles the query at each level."""
    macro = "CREATE FUNCTION f{1}(x BIGINT) RETURNS BIGINT RETURN f{0}(x) + f{0}(x);"
    macros = "".join(macro.format(level, level + 1) for level in range(levels))
    first = "CREATE FUNCTION f0(x BIGINT) RETURNS BIGINT RETURN x;"
    return f"{first} {macros} SELECT f{levels}(value) AS x FROM range(1, 3)"


def planners(cluster):
    return psutil.Process(cluster.coordinator.process.pid).children()


def resident_bytes(processes):
    total = 0
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            total += process.memory_info().rss - process.memory_info().shared
    return total


def busy_planner(cluster):
    def find():
        return next((it for it in planners(cluster) if it.cpu_times().user > 0.5), None)

    return wait_for(find, "a planner to be busy")


def is_gone(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def assert_serves(cluster):
    assert cluster.query("SELECT sum(value) AS n FROM range(100)").rows["n"].to_pylist() == [4950]


def test_a_plan_that_is_given_up_leaves_nothing_behind(tmp_path, much_memory):
    with Cluster(tmp_path, workers=1, coordinator_arguments=NO_TIME_LIMIT) as cluster:
        coordinator = psutil.Process(cluster.coordinator.process.pid)
        assert cluster.query(doubling(5)).rows["x"].to_pylist() == [32, 64]
        before = resident_bytes([coordinator, *planners(cluster)])
        for _ in range(2):
            assert "too much memory to plan" in cluster.run(doubling(22), code=2).stderr
        assert resident_bytes([coordinator, *planners(cluster)]) < before + 64 * MIB
        assert_serves(cluster)


def test_deeply_nested_calls_of_coalesce_are_quick_to_plan(tmp_path):
    """Sixteen levels are slow already, but a fast machine might plan those in time."""
    value = "coalesce(" * 20 + "x" + "".join(f", y + {level})" for level in range(20))
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "2s"]) as cluster:
        result = cluster.query(f"SELECT {value} AS v FROM (VALUES (1, 2), (NULL, 3)) t (x, y) ORDER BY v")
        assert result.rows["v"].to_pylist() == [1, 3]


@pytest.mark.parametrize(
    "step",
    [
        pytest.param("CASE WHEN @ > 1 THEN x ELSE 1 END", id="case"),
        pytest.param("(@ > ALL([1, 2]))::INT", id="all"),
    ],
)
def test_any_deeply_nested_expression_is_quick_to_plan(tmp_path, step):
    value = "x"
    for _ in range(32):
        value = step.replace("@", value)
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "2s"]) as cluster:
        assert cluster.query(f"SELECT {value} AS v FROM (VALUES (1), (NULL)) t (x)").rows.num_rows == 2


def test_many_windows_that_need_their_whole_key_are_quick_to_plan(tmp_path):
    keys = range(2, 22)
    windows = ", ".join(f"count(DISTINCT value) OVER (PARTITION BY value % {key}) AS c{key}" for key in keys)
    with Cluster(tmp_path, workers=1) as cluster:
        rows = cluster.query(f"SELECT value, {windows} FROM range(60) ORDER BY value LIMIT 1").rows
        assert rows.to_pylist() == [{"value": 0} | {f"c{key}": len(range(0, 60, key)) for key in keys}]


def chain(first, step, levels, views=False):
    """`w0` is `first`, and each later one is `step` of the one before it, whose number stands for the `#`."""
    queries = [first, *(step.replace("#", str(level)) for level in range(levels))]
    if views:
        return "".join(f"CREATE VIEW w{level} AS {query};" for level, query in enumerate(queries))
    return "WITH " + ", ".join(f"w{level} AS ({query})" for level, query in enumerate(queries))


NOT_IN = "FROM w# WHERE value NOT IN (SELECT value FROM w# WHERE value = #)"
BY_INEQUALITY = "FROM w# a WHERE (SELECT count(*) FROM range(60) b WHERE b.value < a.value) > #"
DOUBLES = open_bug("promise", shows="takes too much (memory|time) to plan", error=Exception)


@DOUBLES
@pytest.mark.parametrize(
    "steps",
    [
        pytest.param(chain("FROM range(60)", NOT_IN, 20), id="not_in"),
        pytest.param(chain("FROM range(60)", "FROM w# JOIN w# b USING (value) WHERE value > #", 20, True), id="views"),
        pytest.param(
            chain("FROM range(60)", "SELECT value FROM w# QUALIFY value > median(value) OVER () - 29 + # * 0.5", 20),
            id="median",
        ),
        pytest.param(chain("FROM range(60) ORDER BY value", NOT_IN, 20), id="sorted"),
        pytest.param(chain("FROM range(60) WHERE random() < 2", NOT_IN, 20, True), id="random"),
        pytest.param(chain("FROM range(60)", BY_INEQUALITY, 20), id="inequality"),
    ],
)
def test_a_long_chain_of_steps_that_each_read_the_last_twice_is_quick_to_plan(tmp_path, steps):
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "2s"]) as cluster:
        rows = cluster.query(f"{steps} FROM w20 ORDER BY value DESC").rows
        assert rows["value"].to_pylist() == list(range(59, 19, -1))


@DOUBLES
def test_a_long_chain_of_steps_from_a_parameter_is_quick_to_prepare(tmp_path):
    with (
        Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "2s"]) as cluster,
        flight(cluster) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute(f"{chain('FROM range(99) WHERE value < ?', NOT_IN, 20)} FROM w20 ORDER BY value", [60])
        assert cursor.fetchall() == [(value,) for value in range(20, 60)]


def test_a_step_of_a_long_chain_fails_for_no_row_that_the_query_excludes(tmp_path):
    first = "SELECT value AS id, value % 5 AS k, 12 // (value % 5) AS x FROM range(40)"
    steps = chain(first, "FROM w# WHERE id % 2 = 0 UNION ALL FROM w# WHERE id % 2 = 1", 11)
    # It takes half of the default time to plan, and only its answer matters here.
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "240s"]) as cluster:
        assert cluster.query(f"{steps} SELECT sum(x) AS x FROM w11 WHERE k > 0").rows["x"].to_pylist() == [200]


def test_a_plan_that_took_much_memory_gives_it_back(tmp_path):
    with Cluster(tmp_path, workers=1) as cluster:
        assert cluster.query("SELECT cardinality(range(15000000)) AS n").rows["n"].to_pylist() == [15_000_000]
        wait_for(lambda: resident_bytes(planners(cluster)) < 100 * MIB, "the large planner to end")


@pytest.mark.parametrize("ending", ["cancel", "coordinator killed"])
def test_a_planner_ends_with_its_job_and_with_its_coordinator(tmp_path, ending):
    with Cluster(tmp_path, workers=1, coordinator_arguments=NO_TIME_LIMIT) as cluster:
        job = cluster.submit(SLOW_TO_PLAN)
        planner = busy_planner(cluster)
        assert_serves(cluster)
        if ending == "cancel":
            cluster.command("cancel", job.id)
            job.wait(1)
        else:
            cluster.coordinator.process.kill()
        wait_for(lambda: is_gone(planner), "the planner to end", patience_s=30)


def test_a_planner_ends_when_the_client_of_an_explain_hangs_up(tmp_path):
    with Cluster(tmp_path, workers=0, coordinator_arguments=NO_TIME_LIMIT) as cluster:
        host, port = cluster.address.split(":")
        body = json.dumps({"script": SLOW_TO_PLAN})
        headers = f"Host: {cluster.address}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
        with socket.create_connection((host, int(port))) as client:
            client.sendall(f"POST /api/explain HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
            planner = busy_planner(cluster)
        wait_for(lambda: is_gone(planner), "the planner to end", patience_s=30)


def test_each_limit_of_planning_fails_only_its_own_query(tmp_path):
    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-time", "5s"]) as cluster:
        for script, words in [
            (SLOW_TO_PLAN, "too much time to plan"),
            ("SELECT NULL::BIGINT[1000000000]", "too much memory to plan"),
            ("SELECT " + "INTERVAL " * 60_000 + "1", "crashed its planner"),
        ]:
            assert words in cluster.run(script, code=2).stderr
            assert_serves(cluster)


def test_a_huge_plan_reaches_neither_the_log_nor_the_workers(tmp_path):
    def text(letter):
        return f"replace(repeat('.', 35000), '.', repeat('{letter}', 1000))"

    with Cluster(tmp_path, workers=1, coordinator_arguments=["--planning-memory", "2GiB"]) as cluster:
        result = cluster.run(f"SELECT {text('x')} AS x, {text('y')} AS y", code=1)
        assert "constants would take over" in result.stderr and not result.events.of("stage_planned")


def test_a_long_constant_list_is_left_to_a_task(tmp_path):
    with Cluster(tmp_path, workers=1, memory="2GiB") as cluster:
        result = cluster.query("SELECT count(*) AS n FROM (SELECT unnest(generate_series(1, 20000000)))")
        assert result.rows["n"].to_pylist() == [20_000_000]


def test_a_job_outlives_its_planner_and_reruns_nothing(tmp_path):
    query = "SELECT count(*) AS n FROM (SELECT value % 1000 FROM range(2000000) GROUP BY 1)"
    with Cluster(tmp_path, workers=1) as cluster:
        worker = cluster.workers["w1"].process
        worker.pause()
        job = cluster.submit(query, options={"task_bytes": "1MiB"})
        wait_for(lambda: cluster.events(job).of("stage_planned"), "the first stage to be planned")
        for planner in planners(cluster):
            planner.kill()
        wait_for(lambda: "planner process was killed" in cluster.coordinator.process.output(), "the kill to be seen")
        worker.resume()
        result = job.wait()
        assert result.rows["n"].to_pylist() == [1000]
        stages = [event["stage"] for event in result.events.of("stage_planned")]
        assert len(stages) > 1 and len({event["title"] for event in result.events.of("stage_planned")}) == len(stages)
        assert {event["attempt"] for event in result.events.of("task_finished")} == {1}


def test_a_job_outlives_any_number_of_planners_that_are_killed_while_its_stage_runs(tmp_path):
    query = "SELECT count(*) AS n FROM (SELECT value % 1000 FROM range(2000000) GROUP BY 1)"
    with Cluster(tmp_path, workers=1) as cluster:
        worker = cluster.workers["w1"].process
        worker.pause()
        job = cluster.submit(query, options={"task_bytes": "1MiB"})
        wait_for(lambda: cluster.events(job).of("stage_planned"), "the first stage to be planned")
        for _ in range(6):
            time.sleep(1.5)
            for planner in planners(cluster):
                planner.kill()
        worker.resume()
        assert job.wait().rows["n"].to_pylist() == [1000]
        assert cluster.coordinator.process.output().count("planner process was killed") > 4


def test_a_job_outlives_planners_that_are_killed_before_they_have_caught_up_with_its_running_stage(tmp_path):
    slow_to_plan = " + ".join(f"sum(value % {divisor})" for divisor in range(2, 100))
    query = (
        f"SELECT count(*) AS n FROM (SELECT {slow_to_plan} AS s FROM range(1000000) GROUP BY value % 1000) WHERE s > 0"
    )
    with Cluster(tmp_path, workers=1) as cluster:
        worker = cluster.workers["w1"].process
        worker.pause()
        job = cluster.submit(query, options={"task_bytes": "256KiB"})
        wait_for(lambda: cluster.events(job).of("stage_planned"), "the first stage to be planned")

        def kill_again():
            with contextlib.suppress(psutil.NoSuchProcess):
                for planner in planners(cluster):
                    planner.kill()
            kills = cluster.coordinator.process.output().count("planner process was killed")
            return kills >= 12 or not job.client.running

        wait_for(kill_again, "twelve planners to be killed")
        worker.resume()
        assert job.wait().rows["n"].to_pylist() == [1000]


def test_planners_are_reused_and_queued_jobs_hold_none(tmp_path):
    with Cluster(tmp_path, workers=0) as cluster:
        jobs = []
        for number in range(8):
            jobs.append(cluster.submit(f"SELECT {number} AS n"))
            wait_for(lambda: cluster.events(jobs[-1]).of("job_submitted"), "the job to be queued")
        assert len(planners(cluster)) <= 3
        cluster.add_worker()
        assert [job.wait().rows["n"][0].as_py() for job in jobs] == list(range(8))
