"""Tasks that do not end are stopped for an urgent job, or for a small query, and their own job is none the worse."""

import pytest
from faults.lineage import Lineage
from harness import Cluster, wait_for
from harness.samples import work

SLOTS = 3
URGENT = {"priority": 1}
REPORT = "SELECT value % 7 AS k, count(*) AS n FROM range(700000) GROUP BY k ORDER BY k"
ANSWER = [{"k": k, "n": 100_000} for k in range(7)]


def fill_every_slot(cluster, tasks=SLOTS):
    """Each task takes minutes. With one for each slot, no other can go before one that was stopped."""
    query = "SELECT s FROM t WHERE levenshtein(repeat(s, 70), repeat(s || 'x', 70)) = 0"
    job = cluster.submit(work(cluster.folder / "input", tasks, 60_000, query), options={"task_bytes": 1})
    wait_for(lambda: len(cluster.events(job).of("task_started")) >= SLOTS, "the query to have every slot")
    return job


@pytest.mark.parametrize("options", [URGENT, {}], ids=["an urgent job", "a small query"])
def test_a_runaway_query_keeps_nobody_waiting(tmp_path, options):
    with Cluster(tmp_path, SLOTS) as cluster:
        runaway = fill_every_slot(cluster)
        job = cluster.submit(REPORT, options=options)
        assert job.wait().rows.to_pylist() == ANSWER
        wait_for(lambda: cluster.events(runaway).of("task_started", reason="preempted"), "the query to go on")
        events = cluster.events(runaway)
        assert runaway.client.running and not Lineage(events).violations()
        assert {stop["by"] for stop in events.of("task_preempted")} == {job.id}

        def attempts(stops):
            return [(it["stage"], it["task"], it["attempt"], it["worker"]) for it in stops]

        assert attempts(events.of("task_preempted")) == attempts(events.of("task_stopped", cause="preempted"))


@pytest.mark.parametrize("options", [URGENT, {}], ids=["an urgent job", "a small query"])
def test_a_stopped_query_with_more_tasks_than_slots_gets_every_slot_back(tmp_path, options):
    """A freed slot may go to any of its tasks, and not only to the one that was stopped."""
    with Cluster(tmp_path, SLOTS) as cluster:
        runaway = fill_every_slot(cluster, 2 * SLOTS)
        assert cluster.run(REPORT, options=options).rows.to_pylist() == ANSWER

        def has_every_slot_again():
            events = cluster.events(runaway)
            starts, stops, ends = (len(events.of(f"task_{kind}")) for kind in ("started", "stopped", "finished"))
            return stops and starts - stops - ends == SLOTS

        wait_for(has_every_slot_again, "the query to go on")


def test_no_task_is_stopped_for_a_less_urgent_job(tmp_path):
    with Cluster(tmp_path, SLOTS) as cluster:
        runaway = fill_every_slot(cluster)
        idle = cluster.submit(REPORT, options={"priority": -1})
        wait_for(lambda: cluster.events(idle).of("stage_planned"), "the other job to wait")
        urgent = cluster.submit(REPORT, options=URGENT)
        urgent.wait()
        assert {stop["by"] for stop in cluster.events(runaway).of("task_preempted")} == {urgent.id}


def test_a_raised_priority_stops_tasks_also_after_a_takeover(tmp_path):
    with Cluster(tmp_path, SLOTS, coordinators=2) as cluster:
        runaway = fill_every_slot(cluster)
        job = cluster.submit(REPORT, options={"priority": -1})
        wait_for(lambda: cluster.events(job).of("stage_planned"), "the job to wait")
        cluster.coordinator.process.kill()
        wait_for(lambda: cluster.events(job).of("job_resumed"), "the takeover")
        cluster.command("priority", job.id, "1")
        assert job.wait().rows.to_pylist() == ANSWER
        assert cluster.events(runaway).of("task_preempted", by=job.id)


def test_the_events_name_the_urgent_job_after_the_log_has_forgotten_it(tmp_path):
    with Cluster(tmp_path, SLOTS) as cluster:
        runaway = fill_every_slot(cluster)
        job = cluster.submit(REPORT, options=URGENT)
        job.wait()
        # By the end of another, the first is in the history.
        cluster.run(REPORT, options=URGENT)
        before = cluster.events(runaway).of("task_preempted", by=job.id)
        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        wait_for(lambda: cluster.events(runaway).of("job_resumed"), "the restart")
        assert before and cluster.events(runaway).of("task_preempted", by=job.id) == before


def test_a_write_that_was_stopped_commits_each_row_once(tmp_path):
    """Its tasks are stopped with half-written files, by one job after another, until they are spared."""
    rows = 12_000_000
    query = f"SELECT value AS n, left(md5(repeat(value::VARCHAR, 40)), 1) AS s FROM range({rows})"
    with Cluster(tmp_path, 1) as cluster:
        write = cluster.submit(f"COPY ({query}) TO '{tmp_path}/out' STORED AS DELTA", options={"task_bytes": 1 << 40})
        while write.client.running:
            assert cluster.run(REPORT, options=URGENT).rows.to_pylist() == ANSWER
        assert write.wait().events.of("task_preempted")
        totals = cluster.query(f"SELECT count(*) AS n, sum(n) AS total FROM '{tmp_path}/out'").rows.to_pylist()
        assert totals == [{"n": rows, "total": rows * (rows - 1) // 2}]
