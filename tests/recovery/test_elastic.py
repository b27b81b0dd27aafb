"""A fleet that follows the work: plans for workers that come later, the demand, and an orderly shrink."""

import json
import signal

import pytest
from faults.trial import Trial
from harness import Cluster, Dataset, job_files, wait_for

NO_BROADCAST = {"broadcast_limit": 0}


@pytest.fixture(scope="module")
def larger(tmp_path_factory):
    """Enough for the slots to decide the sizes of tasks."""
    return Dataset.generate(tmp_path_factory.mktemp("larger"), 2_000_000)


def widths(events):
    return [(stage["title"], len(stage["tasks"])) for stage in events.stages().values()]


def demand(cluster):
    return json.loads(wait_for(lambda: cluster.get("/api/demand"), "the demand"))


def join(trial, count):
    """Returns once they are known to the coordinator."""
    names = {trial.add_worker().name for _ in range(count)}
    wait_for(lambda: names <= {it["name"] for it in demand(trial.cluster)["workers"]}, "the workers to join")


def test_a_job_is_planned_for_the_stated_fleet_whoever_is_there(tmp_path, larger):
    def scan_tasks(name, workers, *flags):
        with Cluster(tmp_path / name, workers, coordinator_arguments=flags) as cluster:
            parameters = {"input": larger.folder, "output": tmp_path / name / "out"}
            return widths(cluster.run(job_files("nightly"), parameters=parameters, options=NO_BROADCAST).events)[0][1]

    assert scan_tasks("one", 1) < scan_tasks("four", 4) == scan_tasks("stated", 1, "--plan-for-slots", 4)


def test_later_stages_are_planned_for_the_workers_that_have_come_and_a_successor_plans_them_alike(tmp_path, larger):
    with Trial(tmp_path, larger, workers=1) as trial:
        trial.options = NO_BROADCAST
        parameters = trial.parameters | {"output": tmp_path / "alone"}
        alone = dict(widths(trial.cluster.run(trial.script, parameters=parameters, options=NO_BROADCAST).events))
        trial.start()
        trial.stand_still_until(lambda: trial.events.stages(), "the scans to be planned")
        join(trial, 3)
        trial.advance_until(lambda: "join, shuffle" in dict(widths(trial.events)), "the join to be planned")
        planned = widths(trial.events)
        assert dict(planned)["join, shuffle"] >= 2 * alone["join, shuffle"]

        join(trial, 3)
        trial.cluster.coordinator.process.kill()
        trial.cluster.coordinator.start()
        events = trial.finish().events
    titles = [title for title, _ in widths(events)]
    assert events.of("job_resumed") and widths(events)[: len(planned)] == planned
    assert titles.count("join, shuffle") == titles.count("join, sample") == 1


def test_a_hot_keys_pairs_are_divided_for_more_workers_than_there_are(tmp_path):
    side = "(SELECT value % 1 AS k, value AS v FROM generate_series(1, 40000))"
    with Cluster(tmp_path, 1) as cluster:
        job = cluster.submit(f"SELECT sum(a.v ^ b.v) FROM {side} a JOIN {side} b USING (k)", options=NO_BROADCAST)
        [split] = wait_for(lambda: cluster.events(job).of("partition_split"), "the join to be planned")
        assert split["pieces"] > 48


def test_the_demand_outlasts_a_takeover_and_ends_with_the_job(tmp_path, data):
    with Trial(tmp_path, data, workers=1, slots=2, coordinator_arguments=["--finish-within", "10ms"]) as trial:
        cluster = trial.cluster
        assert demand(cluster)["workers_wanted"] == 0
        trial.start()
        wanted = wait_for(lambda: (it := demand(cluster))["slots_wanted"] > 8 and it, "the job to ask for more")
        assert wanted["workers_wanted"] == (wanted["slots_wanted"] + 1) // 2
        trial.advance_until(lambda: trial.events.of("task_finished"), "a task to finish")

        cluster.coordinator.process.kill()
        cluster.coordinator.start()
        # Without its worker it cannot know how large one is, and a scaler must not act on a guess.
        wait_for(lambda: "reweave_active 1" in (cluster.get("/metrics") or ""), "the takeover")
        assert "reweave_slots_wanted 1\n" not in cluster.get("/metrics") and cluster.get("/api/demand") is None
        trial.finish()
        assert demand(cluster) | {"workers": []} == {"slots_wanted": 0, "workers_wanted": 0, "workers": []}


def test_a_near_deadline_asks_for_more_than_a_far_one(tmp_path, larger):
    def wanted(deadline):
        with Trial(tmp_path / deadline, larger, workers=1) as trial:
            trial.options |= {"deadline": deadline}
            trial.start()
            trial.advance_until(lambda: trial.events.of("time_estimated"), "an estimate")
            return demand(trial.cluster)["slots_wanted"]

    assert wanted("10h") == 1 < wanted("1s")


def test_a_standby_gives_no_demand_and_a_job_without_workers_asks_for_one(tmp_path):
    with Cluster(tmp_path, workers=0, coordinators=2) as cluster:
        cluster.submit("SELECT 1")
        wait_for(lambda: demand(cluster)["workers_wanted"] == 1, "the job to ask for a worker")
        assert cluster.get("/api/demand", nodes=cluster.coordinators[1:]) is None


@pytest.mark.parametrize("share", [0.2, 0.5, 0.8])
def test_an_orderly_shrink_is_no_loss_and_reruns_nothing(tmp_path, data, share):
    with Trial(tmp_path, data, workers=5) as trial:
        cluster = trial.cluster
        trial.start(share)
        join(trial, 1)
        workers = demand(cluster)["workers"]
        costs = [worker["removal_cost_ms"] for worker in workers]
        assert costs == sorted(costs) and costs[-1] > 0
        leaving = [cluster.workers[worker["name"]] for worker in workers[2:]]
        for node in leaving:
            trial.mortal.add(node.name)
            node.process.signal(signal.SIGTERM)
        trial.advance_until(lambda: trial.events.of("worker_lost", evidence="drained"), "a worker to leave")
        events = trial.finish().events
        assert [node.process.wait() for node in leaving] == [0] * 4
        assert not [event for event in events.reruns() if event["reason"] != "speculative"]
        assert cluster.records("status", trial.job.id)[0]["lost_workers"] == []
        assert "reweave_workers_lost_total 0\n" in cluster.get("/metrics")
