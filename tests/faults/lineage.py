"""Replays a job's events to find what each worker held, what was needed, and which reruns had no cause.

A task is *covered* while it has a durable result, an output on a reachable worker, or an attempt running on one. The
times between are its *gaps*. Each gap allows one start, and only if the task was needed then: its result is durable,
no stage had been planned to read it yet, or a reader was in a gap too and was itself needed. Time is the position in
the list of events.

Verdicts on workers are taken as given here, since the events do not show the faults. `Trial.check_reruns` knows the
faults, and rejects a verdict that they do not explain.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field

# Only this verdict puts an excluded worker's outputs out of reach. Before it, only its attempts may be raced.
BYPASSED = "what it holds is redone"
# No attempt may be doubled for slowness sooner. The shipped value is 5 s; the rest is for the events' rounding.
SPECULATION_FLOOR_MS = 4_500
# With a store, a task may be hedged after so many losses, once a run of this number or a later one has passed that floor.
HEDGE_LOSSES, HEDGE_RUN, HEDGED_ATTEMPTS = 10, 3, 4
HEDGE_WINDOW_MS = 120_000
# The holder of what is saved in `--overflow`. No worker has this name.
STORE = "the store"


@dataclass
class Gap:
    begin: int
    end: float = math.inf


@dataclass(eq=False)
class Task:
    stage: int
    index: int
    durable: bool
    gaps: list
    has_result: bool = False
    holders: set = field(default_factory=set)
    # The `task_started` events of the attempts that have not ended, by attempt.
    running: dict = field(default_factory=dict)
    starts: int = 0
    may_be_hedged: bool = False
    # The gaps that no start has answered yet.
    unanswered: list = field(default_factory=list)


class Lineage:
    def __init__(self, events):
        self.tasks = {}
        # The `task_stopped` events that made a task start over.
        self.setbacks = []
        # For each stage, which tasks read which range of its producers.
        self._readers = defaultdict(lambda: defaultdict(list))
        self._first_read_at = {}
        self._out_of_reach, self._stalled, self._excluded = set(), set(), set()
        # Each rerun's position, event, task, unanswered gaps, and whether it doubled a slow attempt.
        self._reruns = []
        self._now = 0
        self._has_store, self._gone = False, {}
        self.follow(events)

    def follow(self, events):
        """Goes on with the job's next events."""
        for event in events:
            if handle := getattr(self, f"_on_{event['event']}", None):
                handle(event)
            self._now += 1

    def only_copies(self, worker, unread=False):
        """The outputs that only this worker has, and that a task which has not started will read.

        With `unread`, just those of stages whose readers have not even been planned.
        """

        def awaited(task):
            if task.stage not in self._first_read_at:
                return True
            return not unread and any(not reader.starts for reader in self._readers_of(task))

        return {key for key, task in self.tasks.items() if task.holders == {worker} and awaited(task)}

    def computing(self, worker):
        return {key for key, task in self.tasks.items() if any(e["worker"] == worker for e in task.running.values())}

    def finished_tasks(self):
        return sum(task.has_result for task in self.tasks.values())

    def violations(self):
        """A sentence for each rerun that the lineage does not call for."""
        found = []
        for now, event, task, gaps, doubled_slow_attempt in self._reruns:
            if not gaps and not doubled_slow_attempt:
                found.append(f"nothing of this task had been lost: {event}")
            elif gaps and not any(self._needed(task, gap.begin, now, {}) for gap in gaps):
                found.append(f"nobody needed this task: {event}")
        return found

    def _needed(self, task, since, until, known):
        if (task, since) not in known:
            known[task, since] = (
                task.durable
                or self._first_read_at.get(task.stage, math.inf) > since
                or any(
                    gap.end > since and gap.begin < until and self._needed(reader, max(since, gap.begin), until, known)
                    for reader in self._readers_of(task)
                    for gap in reader.gaps
                )
            )
        return known[task, since]

    def _readers_of(self, task):
        for (first, end), readers in self._readers[task.stage].items():
            if first <= task.index < end:
                yield from readers

    def _review(self, *tasks):
        for task in tasks:
            places = task.holders | {event["worker"] for event in task.running.values()}
            covered = (task.durable and task.has_result) or bool(places - self._out_of_reach)
            in_gap = task.gaps[-1].end == math.inf
            if covered and in_gap:
                task.gaps[-1].end = self._now
            elif not covered and not in_gap:
                task.gaps.append(Gap(self._now))
                task.unanswered.append(task.gaps[-1])

    def _task(self, event):
        return self.tasks[event["stage"], event["task"]]

    def _on_stage_planned(self, event):
        for planned in event["tasks"]:
            key = event["stage"], planned["task"]
            task = self.tasks.setdefault(key, Task(*key, event["durable"], [Gap(self._now)]))
            for read in planned["reads"]:
                self._readers[read["stage"]][tuple(read["producers"])].append(task)
                self._first_read_at.setdefault(read["stage"], self._now)

    def _on_task_started(self, event):
        task = self._task(event)
        self._note_long_runs(task, event)
        if task.starts:
            slow = len(task.running) == 1 and all(
                (event["time_ms"] - first["time_ms"] >= SPECULATION_FLOOR_MS or first["worker"] in self._excluded)
                and first["worker"] not in self._stalled
                for first in task.running.values()
            )
            in_reach = sum(other["worker"] not in self._out_of_reach for other in task.running.values())
            hedged = task.may_be_hedged and in_reach < HEDGED_ATTEMPTS
            self._reruns.append((self._now, event, task, task.unanswered, slow or hedged))
        task.starts += 1
        task.unanswered = []
        task.running[event["attempt"]] = event | {"run": task.starts}
        # A start ends a gap even on a worker that only some peers can reach.
        task.gaps[-1].end = min(task.gaps[-1].end, self._now)
        self._review(task)

    def _note_long_runs(self, task, event):
        for since in (start["time_ms"] for start in task.running.values() if start["run"] >= HEDGE_RUN):
            losses = sum(time >= since - HEDGE_WINDOW_MS for time in self._gone.values())
            is_long = event["time_ms"] - since >= SPECULATION_FLOOR_MS
            task.may_be_hedged |= self._has_store and is_long and losses >= HEDGE_LOSSES

    def _on_task_finished(self, event):
        task = self._task(event)
        self._note_long_runs(task, event)
        task.has_result = True
        task.running.clear()
        if not task.durable:
            task.holders.add(event["worker"])
        self._review(task)

    def _on_task_stopped(self, event):
        task = self._task(event)
        self._note_long_runs(task, event)
        if task.running.pop(event["attempt"], None) and not task.running and not task.has_result:
            self.setbacks.append(event)
        self._review(task)

    def _on_output_copied(self, event):
        self._task(event).holders.add(event["worker"])
        self._review(self._task(event))

    def _on_output_dropped(self, event):
        self._task(event).holders.discard(event["worker"])
        self._review(self._task(event))

    def _on_output_saved(self, event):
        self._has_store = True
        self._on_output_copied(event | {"worker": STORE})

    def _on_saved_output_lost(self, event):
        self._on_output_dropped(event | {"worker": STORE})

    def _on_worker_suspected(self, event):
        """A stalled worker's work must be waited for, until it is called stuck."""
        if detail := event.get("detail") or "":
            self._excluded.add(event["worker"])
            self._stalled.discard(event["worker"])
        if event["evidence"] == "silent":
            self._gone[event["worker"]] = event.get("time_ms", 0)
        if event["evidence"] == "stalled":
            self._stalled.add(event["worker"])
        elif event["evidence"] == "silent" or BYPASSED in detail:
            self._out_of_reach.add(event["worker"])
            self._review(*self.tasks.values())

    def _on_worker_returned(self, event):
        self._out_of_reach.discard(event["worker"])
        self._stalled.discard(event["worker"])
        self._excluded.discard(event["worker"])
        self._review(*self.tasks.values())

    def _on_worker_lost(self, event):
        """Its name may come back, on a process that has nothing."""
        self._gone[event["worker"]] = event.get("time_ms", 0)
        for task in self.tasks.values():
            task.holders.discard(event["worker"])
            task.running = {number: e for number, e in task.running.items() if e["worker"] != event["worker"]}
        self._on_worker_returned(event)
