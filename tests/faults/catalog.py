"""The faults. Each strikes a stopped trial, arranges for its own end, and says what must show that it struck.

Those that harm a worker return it, with the needed outputs that it alone had.
"""

import re
import shutil
import signal
from pathlib import Path

import psutil

from . import disks

STALL_S = 20
# For how long guarantee 5 has a stall waited out.
LONGEST_STALL_S = 25
REPLACEMENT_S = 10
COMMIT_STEPS = ["before_intent", "after_intent", "after_commit", "after_log"]


def end(trial, node, with_number=signal.SIGKILL):
    process = node.process
    assert process.running, f"{node} had exited by itself:\n{process.output()[-3000:]}"
    trial.victims.add(node.name)
    trial.mortal.add(node.name)
    process.signal(with_number)
    if with_number == signal.SIGKILL:
        process.wait()


def _drops_packets(trial, cut, for_s=None):
    trial.must_show("dropped packets", lambda _: cut.dropped())
    if for_s:
        trial.after(for_s, cut.heal)


def _crash(trial):
    victim, outputs = trial.pick_victim()
    end(trial, victim)
    trial.must_show(f"{victim} to be lost", lambda events: events.of("worker_lost", worker=victim.name))
    return victim, outputs


# Workers that go


def kill(trial):
    """The process dies, and its host says so to whoever calls."""
    trial.after(1, trial.add_worker)
    return _crash(trial)


def restart_with_old_disk(trial):
    """In namespaces the disk goes with the process, so this keeps it only outside them."""
    victim, outputs = _crash(trial)
    victim.start()
    return victim, outputs


def restart_with_empty_disk(trial):
    victim, outputs = _crash(trial)
    shutil.rmtree(victim.folder)
    victim.start()
    return victim, outputs


def silent_loss(trial):
    """The machine is reclaimed: no notice, no reset, and its address stays dark."""
    victim, outputs = trial.pick_victim()
    _drops_packets(trial, trial.network.isolate(victim))
    end(trial, victim)
    trial.after(REPLACEMENT_S, trial.add_worker)
    return victim, outputs


def sigterm(trial, notice_s=3):
    victim, outputs = trial.pick_victim()
    end(trial, victim, signal.SIGTERM)
    process = victim.process
    trial.after(notice_s, process.kill)
    trial.after(1, trial.add_worker)

    def left(_):
        process.resume()
        return process.wait() in (0, -signal.SIGKILL)

    trial.must_show(f"{victim} to leave", left)
    return victim, outputs


# Workers that stay


def stall(trial, for_s=STALL_S):
    """The process stops, while its host's kernel goes on answering."""
    victim, outputs = trial.pick_victim()
    if for_s < LONGEST_STALL_S:
        trial.briefly_stalled.add(victim.name)
    trial.hold(victim)
    outlasted = []

    def wake():
        outlasted.append(psutil.Process(victim.process.pid).status() == psutil.STATUS_STOPPED)
        trial.release(victim)

    trial.after(for_s, wake)

    def was_noticed(events):
        # A coordinator that is itself stalled or cut off for the time suspects nobody.
        return events.of("worker_suspected", worker=victim.name) or (trial.coordinator_was_away and any(outlasted))

    trial.must_show(f"{victim} to be suspected", was_noticed)
    return victim, outputs


def slow_worker(trial):
    victim, outputs = trial.pick_victim()
    slow_down(trial, victim, slowness=10, turn_s=0.02)
    return victim, outputs


def slow_down(trial, victim, slowness, turn_s):
    trial.victims.add(victim.name)
    turns = []

    def rest():
        turns.append(victim.running)
        trial.hold(victim)
        trial.after(turn_s * (slowness - 1), work)

    def work():
        trial.release(victim)
        trial.after(turn_s, rest)

    rest()
    trial.must_show(f"{victim} to be slowed", lambda _: len(turns) > 1 and all(turns))


def freeze(trial, for_s=STALL_S):
    """The whole machine stops, kernel and all, and then goes on as if nothing had happened."""
    victim, outputs = trial.pick_victim()
    _drops_packets(trial, trial.network.isolate(victim), for_s)
    trial.hold(victim)
    trial.after(for_s, lambda: trial.release(victim))
    return victim, outputs


def sicken(trial, sickness, for_s=None):
    """One of those in `sickness.py`. By default it never ends, so the job must find a way round."""
    victim, outputs = trial.pick_victim()
    condition = sickness(trial.network, victim)
    if for_s:
        trial.after(for_s, condition.heal)
    trial.must_show(f"{sickness.__name__} to strike {victim}", lambda _: condition.struck())
    return victim, outputs


def _partition(trial, cut):
    victim, outputs = trial.pick_victim()
    _drops_packets(trial, cut(victim), STALL_S)
    return victim, outputs


def _peers(trial, victim):
    return [node for node in trial.cluster.workers.values() if node is not victim]


def cut_off(trial):
    return _partition(trial, trial.network.isolate)


def hears_nobody(trial):
    return _partition(trial, lambda victim: trial.network.cut(receivers=[victim]))


def nobody_hears_it(trial):
    return _partition(trial, lambda victim: trial.network.cut(senders=[victim]))


def cut_from_coordinator(trial):
    return _partition(trial, lambda victim: trial.network.cut([victim], trial.cluster.coordinators))


def _partial_partition(trial, choose_peers, cut):
    """These never heal, so the job must find a way around."""
    victim, outputs = trial.pick_victim()
    peers = choose_peers(_peers(trial, victim))
    trial.far_ends.update(peer.name for peer in peers)
    _drops_packets(trial, cut(victim, peers))
    return victim, outputs


def cut_from_some_peers(trial):
    return _partial_partition(
        trial, lambda peers: peers[: len(peers) // 2 + 1], lambda victim, peers: trial.network.cut([victim], peers)
    )


def peers_cannot_call_it(trial):
    return _partial_partition(trial, list, lambda victim, peers: trial.network.cut(peers, [victim], only_calls=True))


# Disks


def _disk(node):
    """The worker's folder as the worker sees it, since it may have a disk of its own."""
    return Path(f"/proc/{node.process.pid}/root{node.folder}")


def _damage_outputs(trial, damage):
    """Only those that nobody can have fetched yet, so that the damage must be met."""
    victim, outputs = trial.pick_victim(unread=True)
    files = [file for file in _disk(victim).rglob("*") if _task_of(file) in outputs]
    assert {_task_of(file) for file in files} == outputs
    for file in files:
        damage(file)
    trial.must_show(
        f"an output of {victim} to be given up",
        lambda events: outputs & {(e["stage"], e["task"]) for e in events.of("output_dropped", worker=victim.name)},
    )
    return victim, outputs


def _task_of(file):
    """A shuffle file is named for its job, stage and task."""
    numbers = re.search(r"stage(\d+)-task(\d+).*\.shuffle$", file.name)
    return numbers and (int(numbers[1]), int(numbers[2]))


def corrupt_shuffle_files(trial):
    return _damage_outputs(trial, lambda file: disks.flip_a_bit(file, trial.random))


def missing_shuffle_files(trial):
    return _damage_outputs(trial, Path.unlink)


def full_disk(trial):
    victim, outputs = trial.pick_victim()
    fill_disk(trial, victim)
    return victim, outputs


def fill_disk(trial, victim):
    """Something else takes all the room, again and again."""
    assert trial.network, "only a worker with a small disk of its own may have it filled"
    trial.victims.add(victim.name)
    trial.full_disks.add(victim.name)
    disk, filled = _disk(victim), []

    def fill():
        filled.append(disks.fill(disk))
        trial.after(0.05, fill)

    fill()
    trial.must_show(f"no room on {victim}", lambda _: all(filled))


# The coordinator


def _active_coordinator(trial):
    (node,) = [node for node in trial.cluster.coordinators if trial.cluster.get("/api/jobs", nodes=[node])]
    resumed = len(trial.events.of("job_resumed"))
    trial.say(f"{node} is the active coordinator")
    return node, lambda events: len(events.of("job_resumed")) > resumed


def restart_coordinator(trial):
    node, resumed = _active_coordinator(trial)
    node.process.kill()
    trial.after(1, node.start)
    trial.must_show("the job to be resumed", resumed)


def kill_coordinator(trial):
    """It needs a standby."""
    node, resumed = _active_coordinator(trial)
    node.process.kill()
    trial.must_show("the standby to resume the job", resumed)
    return node


def stall_coordinator(trial, for_s=STALL_S):
    node, _ = _active_coordinator(trial)
    trial.coordinator_was_away = True
    trial.hold(node)
    trial.after(for_s, lambda: trial.release(node))
    return node


def isolate_coordinator(trial):
    """It keeps its job log only if that is a folder."""
    node, _ = _active_coordinator(trial)
    trial.coordinator_was_away = True
    _drops_packets(trial, trial.network.isolate(node), STALL_S)
    return node


# The store


def faulty_store(trial, only="", times=None, **rates):
    """From now on. By default it throttles, errs, breaks downloads, and reports failure for writes that it did."""
    rates = rates or {"throttle": 0.05, "fail": 0.05, "cut": 0.05, "fail_after_write": 0.05}
    trial.s3.misbehave(only=only, seed=trial.random.getrandbits(32), **rates, **{"times": times} if times else {})
    trial.attempts_may_fail = True
    trial.must_show("the store to misbehave", lambda _: trial.s3.fired())


ANYWHERE = [
    kill,
    restart_with_old_disk,
    restart_with_empty_disk,
    sigterm,
    stall,
    slow_worker,
    corrupt_shuffle_files,
    missing_shuffle_files,
    restart_coordinator,
    stall_coordinator,
]
IN_NAMESPACES = [
    silent_loss,
    cut_off,
    hears_nobody,
    nobody_hears_it,
    cut_from_coordinator,
    cut_from_some_peers,
    peers_cannot_call_it,
    full_disk,
    isolate_coordinator,
]


def strike_at_random(trial, faults=3):
    """Starts the job, and draws the faults and their moments from the trial's seed."""
    choices = ANYWHERE + IN_NAMESPACES * bool(trial.network) + [faulty_store] * bool(trial.s3)
    shares = sorted(trial.random.uniform(0.05, 0.6) for _ in range(faults))
    trial.start(shares[0])
    for share in shares:
        trial.advance_to(share)
        fault = trial.random.choice(choices)
        trial.say(fault.__name__)
        fault(trial)
