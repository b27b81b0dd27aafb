"""Judges a finished job's estimates of its time left: python benchmarks/time_left.py EVENTS.jsonl...

Each error is a share of the job's whole length. A positive one means that the job ended sooner than was said.
"""

import json
import sys


def errors(path):
    """For each estimate: how far the job had got, and the error."""
    with open(path) as lines:
        events = [json.loads(line) for line in lines if '"job_' in line[:60] or '"time_estimated"' in line]
    start, end = events[0]["time_ms"], events[-1]["time_ms"]
    said = [(event["time_ms"], event["remaining_ms"]) for event in events if event["event"] == "time_estimated"]
    return end - start, [((at - start) / (end - start), (at + left - end) / (end - start)) for at, left in said]


if __name__ == "__main__":
    for path in sys.argv[1:]:
        length_ms, found = errors(path)
        worst = max((error for share, error in found if share >= 0.2), key=abs, default=float("nan"))
        print(f"{path}: {length_ms / 1e3:.1f} s, worst error from a fifth of the way in {worst:+.0%}")
        print("   ", "  ".join(f"{share:.0%}:{error:+.0%}" for share, error in found[:: len(found) // 16 + 1]))
