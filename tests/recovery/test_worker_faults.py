"""The promises while workers die, stall and are cut off.

`Trial.finish` checks in every test that the table is exact (1), that a reader saw only whole tables (2), that the
lineage called for each rerun (3), that no living worker was declared lost (5), and that the job ended (7). The
assertions here are what each fault adds to that.
"""

import functools
import signal
from collections import Counter

import pytest
from faults import Network, Trial, catalog, sickness
from harness import JOBS, Dataset, Events, assert_same_rows, job_files, wait_for

namespaces = pytest.mark.skipif(bool(Network.why_unavailable()), reason=str(Network.why_unavailable()))


def keys(events):
    return {(event["stage"], event["task"]) for event in events}


def cases(*faults):
    marks = {fault: [namespaces] * (fault in catalog.IN_NAMESPACES) for fault in faults}
    return [pytest.param(fault, marks=marks[fault], id=fault.__name__) for fault in faults]


def trial_for(fault, *arguments, **how):
    return Trial(*arguments, namespaces=fault in catalog.IN_NAMESPACES, **how)


def hashes(count):
    """A job of one task, as long as wanted."""
    query = f"SELECT max(md5(CAST(value AS VARCHAR))) AS greatest FROM generate_series(1, {count})"
    return f"COPY ({query}) TO '${{output}}' STORED AS DELTA"


def long_tasks(tmp_path, data, **how):
    """A trial whose scans each compute for many steps before they write anything."""
    query = "SELECT leg, max(md5(repeat(scanner || scan_id, 400))) AS hash FROM scans GROUP BY leg"
    script = f"{job_files('nightly')[0].read_text()} COPY ({query}) TO '${{output}}' STORED AS DELTA"
    check = functools.partial(assert_same_rows, data.connect().sql(query).to_arrow_table())
    return Trial(tmp_path, data, script=script, check=check, options={"task_bytes": 4_000_000}, **how)


def start_until_it_computes(trial):
    trial.start()
    trial.advance_until(lambda: trial.lineage.computing("w1"), "the victim to compute")
    return trial.cluster.workers["w1"]


@pytest.mark.parametrize("share", [0.15, 0.4, 0.7])
@pytest.mark.parametrize("job", JOBS)
@pytest.mark.parametrize("fault", cases(catalog.kill, catalog.silent_loss))
def test_a_loss_redoes_what_was_lost(tmp_path, data, fault, job, share):
    with trial_for(fault, tmp_path, data, job=job) as trial:
        trial.start(share)
        fault(trial)
        trial.finish()


@pytest.mark.parametrize(
    "fault",
    cases(
        catalog.kill,
        catalog.silent_loss,
        catalog.restart_with_old_disk,
        catalog.restart_with_empty_disk,
        catalog.corrupt_shuffle_files,
        catalog.missing_shuffle_files,
        catalog.cut_from_some_peers,
        catalog.peers_cannot_call_it,
    ),
)
def test_output_that_nobody_has_read_is_made_again(tmp_path, data, fault):
    with trial_for(fault, tmp_path, data) as trial:
        trial.start(0.2)
        _, outputs = fault(trial)
        events = trial.finish().events
    if fault in (catalog.cut_from_some_peers, catalog.peers_cannot_call_it):
        assert events.of("source_reported")
    else:
        assert outputs & keys(events.reruns())


def test_losing_a_worker_that_holds_nothing_reruns_nothing(tmp_path, data):
    with Trial(tmp_path, data) as trial:
        trial.start(0.3)
        # It dies before anybody else can run, so all that it could have is a first attempt at a scan.
        idle = trial.add_worker()
        wait_for(lambda: idle.name in trial.cluster.get("/api/workers"), "the worker to join")
        idle.process.kill()
        trial.victims.add(idle.name)
        trial.mortal.add(idle.name)
        events = trial.finish().events
    assert events.of("worker_lost", worker=idle.name)
    assert keys(events.reruns()) <= keys(events.of("task_started", worker=idle.name))


def test_reruns_repeat_under_memory_pressure(tmp_path):
    data = Dataset.generate(tmp_path / "data", 3_000_000)
    with Trial(tmp_path, data, options={"task_bytes": 30_000_000}, memory="256MiB") as trial:
        trial.start(0.3)
        catalog.kill(trial)
        trial.advance_to(0.6)
        catalog.kill(trial)
        assert trial.finish().events.reruns()


UNREPEATABLE = {
    "random": (
        "SELECT scan_id, lot, count(*) OVER (PARTITION BY lot) AS n"
        " FROM (SELECT scan_id, floor(random() * 99) AS lot FROM scans)",
        "SELECT scan_id, true FROM scans",
        "SELECT scan_id, n = count(*) OVER (PARTITION BY lot) FROM answer",
    ),
    "tied row_number": (
        "SELECT scan_id, n, count(*) OVER (PARTITION BY n) AS same"
        " FROM (SELECT scan_id, row_number() OVER (ORDER BY leg) AS n FROM scans)",
        "SELECT scan_id, 1, 1 FROM scans",
        "SELECT scan_id, same, (n = row_number() OVER (ORDER BY n))::INT FROM answer",
    ),
    "unordered LIMIT": (
        "SELECT scan_id, leg, count(*) OVER (PARTITION BY leg) AS n"
        " FROM (SELECT DISTINCT scan_id, leg FROM scans LIMIT 200000)",
        "SELECT 200000, 200000, true",
        "SELECT count(*), count(DISTINCT scan_id), bool_and(n = counted)"
        " FROM (SELECT *, count(*) OVER (PARTITION BY leg) AS counted"
        " FROM answer SEMI JOIN scans USING (scan_id, leg))",
    ),
}


def many_right_answers(tmp_path, data, case):
    query, expected, actual = UNREPEATABLE[case]

    def check(table):
        db = data.connect()
        db.register("answer", table)
        assert_same_rows(db.sql(expected), db.sql(actual))

    script = f"{job_files('nightly')[0].read_text()} COPY ({query}) TO '${{output}}' STORED AS DELTA"
    return Trial(tmp_path, data, script=script, check=check, options={"task_bytes": 200_000})


def read_by(stage, task_events):
    """The outputs that those tasks of a planned stage read."""
    tasks = keys(task_events)
    reads = [read for task in stage["tasks"] if (stage["stage"], task["task"]) in tasks for read in task["reads"]]
    return {(read["stage"], producer) for read in reads for producer in range(*read["producers"])}


@pytest.mark.parametrize("case", UNREPEATABLE)
def test_a_query_with_many_right_answers_gets_one_of_them(tmp_path, data, case):
    with many_right_answers(tmp_path, data, case) as trial:
        trial.start()
        trial.advance_until(lambda: trial.events.of("task_finished", stage=1), "the second stage to be under way")
        catalog.kill(trial)
        assert trial.finish().events.reruns()


@pytest.mark.parametrize("case", UNREPEATABLE)
def test_the_readers_of_an_output_and_of_its_rerun_see_the_same_right_answer(tmp_path, data, case):
    def writers_have_begun():
        stages = [stage for stage in trial.events.of("stage_planned") if stage["title"].endswith("write")]
        return stages and trial.events.of("task_finished", stage=stages[0]["stage"]) and stages[0]

    with many_right_answers(tmp_path, data, case) as trial:
        trial.start()
        writers = trial.advance_until(writers_have_begun, "a part to be written")
        _, lost = catalog.kill(trial)
        before = trial.events
        events = trial.finish().events

    # The rows that SQL leaves open are the writers' earliest input. A later one only summarizes them.
    open_stage = min(read["stage"] for task in writers["tasks"] for read in task["reads"])
    read_before = read_by(writers, before.of("task_finished"))
    read_after = set()
    for position, event in enumerate(events):
        if position >= len(before) and event["event"] == "task_finished" and event["stage"] == open_stage:
            read_after |= keys([event]) & read_by(writers, Events(events[position:]).of("task_started"))
    assert lost & read_before & read_after, "no output was read both before its loss and after its rerun"


def test_a_skipped_line_counts_once_however_often_it_is_read(tmp_path, data):
    dirty = Dataset.generate(tmp_path / "dirty", 300_000, "--malformed", 0.01)
    check = functools.partial(assert_same_rows, data.answer("nightly"))
    with Trial(tmp_path, dirty, check=check, options={"on_malformed": "skip"}) as trial:
        trial.start(0.2)
        catalog.kill(trial)
        assert trial.finish().events.reruns()
        faulted, calm = trial.cluster.records("jobs")
    assert faulted["skipped_lines"] == calm["skipped_lines"] > 0


@pytest.mark.parametrize("share", [0.2, 0.6])
def test_sigterm_hands_the_outputs_over(tmp_path, data, share):
    with Trial(tmp_path, data) as trial:
        trial.start(share)
        victim, outputs = catalog.sigterm(trial, notice_s=120)
        events = trial.finish().events
    assert victim.process.wait() == 0
    assert not outputs & keys(events.reruns()) and not events.of("task_started", reason="output_lost")


@pytest.mark.parametrize("share", [0.2, 0.6])
def test_a_stall_of_20_seconds_reruns_nothing(tmp_path, data, share):
    with Trial(tmp_path, data) as trial:
        trial.start(share)
        victim, _ = catalog.stall(trial)
        events = trial.finish().events
    assert events.of("worker_suspected", worker=victim.name, evidence="stalled")
    assert events.of("worker_returned", worker=victim.name) and not events.reruns()


@pytest.mark.long
def test_a_worker_that_wakes_after_it_was_given_up_does_no_harm(tmp_path, data):
    with Trial(tmp_path, data) as trial:
        trial.start(0.3)
        victim, outputs = catalog.stall(trial, for_s=3600)
        trial.mortal.add(victim.name)
        trial.advance_until(lambda: outputs & keys(trial.events.reruns()), "its work to be redone")
        # That is 20 s before it is given up. The others stall meanwhile, or the job would end first.
        workers = trial.cluster.workers.values()
        for worker in workers:
            trial.hold(worker)
        trial.run_until(lambda: "worker_lost" in trial.cluster.event_lines(trial.job), "it to be given up")
        for worker in workers:
            trial.release(worker)
        assert trial.finish().events.of("worker_lost", worker=victim.name)
        trial.cluster.wait_for_workers()


@pytest.mark.long
def test_a_worker_that_wakes_after_it_was_waited_for_and_given_up_does_no_harm(tmp_path, data):
    with Trial(tmp_path, data, coordinator_arguments=["--wait-out-silence"]) as trial:
        trial.start(0.3)
        victim, outputs = catalog.stall(trial, for_s=3600)
        trial.mortal.add(victim.name)
        trial.advance_until(lambda: outputs & keys(trial.events.reruns()), "its work to be redone")
        trial.release(victim)
        assert trial.finish().events.of("worker_lost", worker=victim.name)
        trial.cluster.wait_for_workers()


@pytest.mark.parametrize("share", [0.2, 0.6])
@pytest.mark.parametrize(
    "fault", cases(catalog.cut_off, catalog.hears_nobody, catalog.nobody_hears_it, catalog.cut_from_coordinator)
)
def test_a_worker_cut_off_for_20_seconds_is_not_lost_and_comes_back(tmp_path, data, fault, share):
    with trial_for(fault, tmp_path, data) as trial:
        trial.start(share)
        victim, _ = fault(trial)
        if fault is catalog.cut_from_coordinator:
            # It still serves its outputs, and its waiting tasks move, so the job could end before the cut is noticed.
            # Standing still would only make it stalled.
            silence = {"worker": victim.name, "evidence": "silent"}
            trial.stand_still_until(lambda: trial.events.of("worker_suspected", **silence), "its silence")
            trial.must_show("its silence", lambda events: events.of("worker_suspected", **silence))
        events = trial.finish().events
        trial.run_until(lambda: not trial.timers, "the cut to heal")
        trial.cluster.wait_for_workers()
    assert events.of("worker_suspected", worker=victim.name)


@namespaces
def test_waiting_out_a_silence_reruns_nothing(tmp_path, data):
    with Trial(tmp_path, data, namespaces=True, coordinator_arguments=["--wait-out-silence"]) as trial:
        trial.start(0.2)
        victim, _ = catalog.cut_off(trial)
        events = trial.finish().events
    assert events.of("worker_suspected", worker=victim.name, evidence="silent") and not events.reruns()


@namespaces
@pytest.mark.parametrize("waiting", [[], ["--wait-out-silence"]], ids=["redone at once", "waited for"])
def test_a_host_that_vanishes_under_2000_reducers_causes_no_storm(tmp_path, data, waiting):
    def reducers_have_begun():
        wide = [number for number, stage in trial.events.stages().items() if len(stage["tasks"]) >= 2000]
        return wide and trial.events.of("task_finished", stage=wide[0])

    options = {"partitions": 2000}
    with Trial(tmp_path, data, workers=8, namespaces=True, options=options, coordinator_arguments=waiting) as trial:
        trial.start()
        trial.advance_until(reducers_have_begun, "the reducers to begin")
        victim, outputs = catalog.silent_loss(trial)
        events = trial.finish().events

    assert outputs & keys(events.reruns())
    assert max(Counter((event["stage"], event["task"]) for event in events.reruns()).values()) == 1
    assert keys(events.reruns()) <= keys(events.of("task_started", worker=victim.name))
    reports = events.of("source_reported", source=victim.name)
    # Unless the silence is waited out, the outputs may have moved before any reader has failed often enough to report.
    assert reports or not waiting
    assert len(reports) == len({report["worker"] for report in reports})
    assert all(report["retries"] <= 10 for report in reports)


def test_a_loss_after_a_shuffle_in_two_hops_redoes_what_was_lost(tmp_path, data):
    def second_hop_is_read():
        hops = [number for number, stage in trial.events.stages().items() if "second hop" in stage["title"]]
        return hops and trial.events.of("task_finished", stage=hops[0] + 1)

    with Trial(tmp_path, data, options={"partitions": 400}) as trial:
        trial.start()
        trial.advance_until(second_hop_is_read, "the second hop to be read")
        catalog.kill(trial)
        events = trial.finish().events
    assert any("second hop" in events.stages()[rerun["stage"]]["title"] for rerun in events.reruns())


@namespaces
def test_a_full_disk_takes_a_worker_out_of_rotation(tmp_path, data):
    with Trial(tmp_path, data, namespaces=True) as trial:
        trial.start(0.1)
        victim, _ = catalog.full_disk(trial)
        trial.advance_until(lambda: '"disk_full"' in trial.cluster.get("/api/workers"), "the disk to be noticed")
        # Events show only once they are in the job log. When a later job is there, so is all that came before.
        later = trial.cluster.submit("SELECT 1")
        wait_for(lambda: trial.cluster.events(later), "a later job to be logged")
        starts = trial.cluster.events(trial.job).of("task_started", worker=victim.name)
        events = trial.finish().events
    assert events.of("task_started", worker=victim.name) == starts
    assert len(events.of("task_stopped", worker=victim.name)) <= 10


@namespaces
def test_an_attempt_that_finds_no_room_moves(tmp_path, data):
    with long_tasks(tmp_path, data, namespaces=True) as trial:
        victim = start_until_it_computes(trial)
        catalog.fill_disk(trial, victim)
        assert trial.finish().events.of("task_stopped", worker=victim.name, cause="disk_full")


def test_a_worker_ten_times_slower(tmp_path, data):
    with Trial(tmp_path, data) as trial:
        trial.start(0.1)
        catalog.slow_worker(trial)
        trial.finish()


def test_a_crawling_attempt_is_overtaken(tmp_path, data):
    with long_tasks(tmp_path, data) as trial:
        victim = start_until_it_computes(trial)
        catalog.slow_down(trial, victim, slowness=100, turn_s=0.005)
        events = trial.finish().events
    assert keys(events.of("task_started", reason="speculative")) & keys(events.of("task_started", worker=victim.name))


@pytest.mark.long
@pytest.mark.parametrize(
    "kind", [pytest.param(kind, marks=[namespaces] * (kind in sickness.OF_LINKS)) for kind in sickness.ALL]
)
def test_a_job_ends_while_a_worker_stays_sick(tmp_path, data, kind):
    how = {"namespaces": kind in sickness.OF_LINKS, "fallible_disks": kind in sickness.OF_DISKS}
    with Trial(tmp_path, data, **how) as trial:
        trial.start(0.1)
        victim, _ = catalog.sicken(trial, kind)
        # One whose link is bad enough may not be heard from for the whole grace.
        trial.mortal.update([victim.name] * (kind in sickness.OF_LINKS))
        events = trial.finish().events
        (status,) = [worker for worker in trial.cluster.records("workers") if worker["name"] == victim.name] or [None]
    # This job is too small to be held up for long by a worker that still moves a megabyte a second.
    if kind in (sickness.disk_hangs_on_reads, sickness.disk_hangs_on_writes):
        assert status["state"] == "stuck" and "no progress" in status["detail"]
        assert {event["worker"] for event in events.of("worker_suspected") if event["detail"]} == {victim.name}


@pytest.mark.long
@pytest.mark.parametrize("kind", [sickness.disk_hangs_on_reads, sickness.disk_hangs_on_writes])
def test_a_disk_that_hangs_for_20_seconds_reruns_nothing(tmp_path, data, kind):
    with Trial(tmp_path, data, fallible_disks=True) as trial:
        trial.start(0.1)
        catalog.sicken(trial, kind, for_s=catalog.STALL_S)
        events = trial.finish().events
    assert not events.reruns() and not events.of("worker_suspected")


def test_no_worker_is_blamed_for_a_slow_store(tmp_path, data):
    with Trial(tmp_path, data, s3=True) as trial:
        trial.start()
        slow_file = max((data.folder / "scans").iterdir())
        trial.s3.misbehave(delay_ms=8000, only=slow_file.name)
        events = trial.finish().events
    assert events[-1]["time_ms"] - events[0]["time_ms"] > 8000 and not events.of("worker_suspected")


@namespaces
def test_a_cut_between_peers_that_heals_after_5_seconds_reruns_nothing(tmp_path, data):
    with Trial(tmp_path, data, namespaces=True) as trial:
        trial.start(0.2)
        victim, _ = trial.pick_victim()
        cut = trial.network.cut([victim], trial.healthy_workers())
        trial.after(5, cut.heal)
        events = trial.finish().events
    assert events.of("source_reported") and not events.reruns()


@namespaces
def test_a_machine_that_freezes_for_20_seconds_is_not_lost_and_comes_back(tmp_path, data):
    with Trial(tmp_path, data, namespaces=True) as trial:
        trial.start(0.2)
        victim, _ = catalog.freeze(trial)
        events = trial.finish().events
        trial.run_until(lambda: not trial.timers, "the machine to thaw")
        trial.cluster.wait_for_workers()
    assert events.of("worker_suspected", worker=victim.name, evidence="silent")


def test_losses_spend_no_retries(tmp_path, data):
    """More workers are reclaimed under one task than it has retries."""
    with Trial(tmp_path, data, script=hashes(10**12), workers=1) as trial:
        trial.start()
        for loss in range(12):
            trial.advance_until(lambda: len(trial.events.of("task_started")) > loss, "the task to start again")
            (victim,) = trial.healthy_workers()
            catalog.end(trial, victim, signal.SIGTERM)
            trial.advance_until(lambda: '"draining"' in trial.cluster.get("/api/workers"), "the notice to arrive")
            victim.process.kill()
            trial.advance_until(lambda: trial.events.of("worker_lost", worker=victim.name), "the loss")
            trial.add_worker()
        trial.advance_until(lambda: len(trial.events.of("task_started")) > 12, "the task to start again")
        trial.cluster.command("cancel", trial.job.id)
        assert "cancelled" in trial.finish(code=1).stderr


def test_a_task_that_keeps_killing_its_workers_fails_the_job_and_is_named(tmp_path, data):
    with Trial(tmp_path, data, script=hashes(10**12), workers=8) as trial:
        trial.start()

        def kill_whoever_computes():
            for event in trial.cluster.events(trial.job).of("task_started"):
                if event["worker"] not in trial.mortal:
                    catalog.end(trial, trial.cluster.workers[event["worker"]])
            return not trial.job.client.running

        trial.run_until(kill_whoever_computes, "the job to fail")
        (failure,) = trial.finish(code=1).events.of("job_failed")
        assert "task 0" in failure["error"] and "stage 0" in failure["error"]
        assert trial.healthy_workers() and trial.cluster.query("SELECT 1").rows


def test_without_workers_a_job_waits_says_so_and_goes_on(tmp_path, data):
    with Trial(tmp_path, data) as trial:
        trial.start(0.5)
        for node in trial.healthy_workers():
            catalog.end(trial, node)
        trial.run_until(lambda: "waiting for" in trial.job.client.output(), "the client to say that it waits")
        assert "worker" in trial.cluster.records("status", trial.job.id)[0]["waiting_for"]
        trial.add_worker()
        trial.add_worker()
        trial.finish()


def test_a_worker_that_joins_gets_work_at_once(tmp_path, data):
    with Trial(tmp_path, data, workers=1) as trial:
        trial.start(0.05)
        newcomer = trial.add_worker()
        # The other worker is paused all the while, so no finished task can be what hands out the work.
        wait_for(lambda: trial.cluster.events(trial.job).of("task_finished", worker=newcomer.name), "it to get work")
        assert not trial.finish().events.reruns()


@pytest.mark.parametrize("seed", range(12))
def test_three_faults_from_a_seed(tmp_path, data, seed):
    with Trial(tmp_path, data, seed, job=JOBS[seed % 3], workers=6, namespaces=not Network.why_unavailable()) as trial:
        catalog.strike_at_random(trial)
        trial.finish()
