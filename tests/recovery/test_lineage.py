"""The fault runner's judge must reject the reruns that a careless scheduler would make.

The job is scan[2] -> join[2] -> write[1], in which every task reads every task of the stage before.
"""

import pytest
from faults import Lineage
from harness import Events

SCANNED = "plan 0; run 0/0 w1; run 0/1 w2; plan 1"
JOINED = f"{SCANNED}; run 1/0 w1; run 1/1 w3; plan 2"


def violations(story):
    events, attempts, time_ms = Events(), {}, 0
    for verb, *words in map(str.split, story.split(";")):
        if verb == "wait":
            time_ms += 1000 * int(words[0])
        elif verb == "plan":
            stage = int(words[0])
            reads = [{"stage": stage - 1, "producers": [0, 2]}] if stage else []
            tasks = [{"task": task, "reads": reads} for task in range(1 if stage == 2 else 2)]
            events.append({"event": "stage_planned", "stage": stage, "tasks": tasks, "durable": stage == 2})
        elif verb in ("lost", "returned"):
            events.append({"event": f"worker_{verb}", "worker": words[0]})
        elif verb in ("silent", "stalled"):
            events.append({"event": "worker_suspected", "worker": words[0], "evidence": verb})
        else:
            stage, task = map(int, words[0].split("/"))
            attempts[stage, task] = attempts.get((stage, task), 0) + (verb != "copy")
            fields = {
                "stage": stage,
                "task": task,
                "attempt": attempts[stage, task],
                "worker": words[1],
                "time_ms": time_ms,
            }
            kinds = {"run": ["task_started", "task_finished"], "start": ["task_started"], "copy": ["output_copied"]}
            events.extend({"event": kind, **fields} for kind in kinds[verb])
    return Lineage(events).violations()


@pytest.mark.parametrize(
    "story",
    [
        f"{SCANNED}; lost w1; run 0/0 w2",
        f"{SCANNED}; silent w1; run 0/0 w2",
        f"{SCANNED}; lost w1; run 0/0 w2; lost w2; run 0/0 w3; run 0/1 w3",
        f"{SCANNED}; start 1/0 w3; lost w3; run 1/0 w1",
        f"{SCANNED}; start 1/0 w3; wait 6; run 1/0 w1",
        f"{JOINED}; lost w1; run 0/0 w2; run 1/0 w2",
        f"{JOINED}; lost w2; lost w3; run 0/1 w1; run 1/1 w1",
    ],
)
def test_it_allows(story):
    assert violations(story) == []


@pytest.mark.parametrize(
    "story",
    [
        pytest.param(f"{SCANNED}; lost w1; run 0/0 w3; run 0/1 w3", id="the whole stage"),
        pytest.param(f"{SCANNED}; lost w1; run 0/0 w2; run 0/0 w3", id="one loss twice"),
        pytest.param(f"{SCANNED}; copy 0/0 w3; lost w1; run 0/0 w2", id="an output with a copy"),
        pytest.param(f"{SCANNED}; stalled w1; run 0/0 w2", id="the output of a stalled worker"),
        pytest.param(f"{SCANNED}; start 1/0 w3; stalled w3; wait 6; run 1/0 w1", id="the attempt of a stalled worker"),
        pytest.param(f"{SCANNED}; start 1/0 w3; wait 1; run 1/0 w1", id="an attempt that is not slow"),
        pytest.param(f"{SCANNED}; start 1/0 w3; lost w1; run 1/0 w2", id="a reader that had its input"),
        pytest.param(f"{JOINED}; lost w2; run 0/1 w1", id="an output that everybody has read"),
        pytest.param(f"{JOINED}; run 2/0 w3; lost w3; run 2/0 w1", id="a durable result"),
    ],
)
def test_it_rejects_a_rerun_of(story):
    assert len(violations(story)) == 1
