#!/usr/bin/env python3
"""Plants bugs in a copy of the scheduler, one at a time, and fails unless the simulator's seeds catch each.

`plant-bugs.py I N` plants only every Nth bug, from the Ith, so that N of them can run side by side.
"""

import collections
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

ROOT = pathlib.Path(__file__).resolve().parents[2]
# Those that the tests run: plain ones, those with a sick worker, and those in which workers prefetch.
SEEDS = [range(10_000), range(1_000_000, 1_003_000), range(1_000_000_000, 1_000_010_000)]

# What goes wrong, the file, the right code, and the wrong code.
BUGS = [
    ("readers of a replaced version are kept", "results.rs", "invalidate_descendants(state, copier, task);", ""),
    ("only direct readers of a replaced version are redone", "results.rs", "invalid.insert(task);", ""),
    ("a reader's proof of its input is not checked", "results.rs", "product.input_digest != current_input_digest(state, task)", "false"),
    ("every lost output is redone", "graph.rs", "!self.has_readers || self.demand.covers(index)", "true"),
    ("a reader that leaves is counted as staying", "sums.rs", "self.count_readers(range, -1);", ""),
    ("a started rerun is stopped when its last reader ends", "need.rs", "if output != Reachability::Reachable && attempt.has_started()", "if must_run && attempt.has_started()"),
    ("a stalled worker is treated as a silent one", "health.rs", "Some(_) => Reachability::Awaited", "Some(_) => Reachability::Unreachable"),
    ("the coordinator blames workers for its own pause", "lib.rs", ".min(self.last_tick + LONGEST_GAP_MS)", ""),
    ("waiting readers keep their worker's room", "need.rs", "state.set_blocked(attempt.worker, id, is_blocked);", ""),
    ("waiting readers pile up on a worker", "need.rs", "BLOCKED_PER_SLOT: u32 = 3;", "BLOCKED_PER_SLOT: u32 = 300;"),
    ("partial partitions are ignored", "lib.rs", "stragglers.handle_tick(state, health);", ""),
    ("a stall is charged as slowness is", "stragglers.rs", "if stall_ms <= CHARGED_STALL_MS {", "{"),
    ("a draining worker leaves too early", "drains.rs", "!at_risk(state, id).any(keeps_it)", "!at_risk(state, id).any(keeps_it) || true"),
    ("a reconnected worker is not sent locations again", "lib.rs", "self.state.unsubscribe(worker);", ""),
    ("a successor does not wait for workers", "worker.rs", "Worker { liveness, last", "Worker { liveness: Liveness { reachability: Reachability::Unreachable, ..liveness }, last"),
    ("speculation ignores input size", "graph.rs", "self.mean_ms().max(self.ms_for(input_bytes))", "self.mean_ms()"),
    ("a home is not told where outputs are", "homes.rs", "state.subscribe(home, job, stage);", ""),
    ("a home keeps a version that was replaced", "results.rs", "homes::release_worker(state, worker);", ""),
    ("a worker that only prefetched is not told that the job ended", "homes.rs", "state.job_mut(job).workers.insert(home);", ""),
]


def check(folder):
    """Returns how many seeds broke each promise."""
    subprocess.run(["cargo", "build", "--release", "--quiet", "--bin", "simulate"], cwd=folder, check=True, capture_output=True)
    report = ""
    for seeds in SEEDS:
        command = [folder / "target/release/simulate", "seeds", str(seeds.start), str(seeds.stop)]
        report += subprocess.run(command, capture_output=True, text=True).stdout
        assert report.endswith(f"of {len(seeds)} seeds broke a promise\n"), "the simulator did not finish"
    return collections.Counter(re.findall(r"^seed \d+: ([^:(\n]+)", report, re.MULTILINE))


def main():
    with tempfile.TemporaryDirectory() as name:
        folder = pathlib.Path(name)
        for file in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(ROOT / file, folder)
        for crate in ["crates/scheduler", "tools/simulator"]:
            shutil.copytree(ROOT / crate, folder / crate)
        assert not check(folder), "the scheduler breaks a promise as it is"

        print(f"| Bug | Seeds of {sum(map(len, SEEDS)):,} that catch it |\n|---|---|")
        missed = 0
        for bug, file, right, wrong in BUGS[int(sys.argv[1]) :: int(sys.argv[2])] if sys.argv[1:] else BUGS:
            path = folder / "crates/scheduler/src" / file
            source = path.read_text()
            assert source.count(right) == 1, f"{file} has changed, so there is no place for: {bug}"
            path.write_text(source.replace(right, wrong))
            caught = check(folder)
            path.write_text(source)
            missed += not caught
            print(f"| {bug} | {', '.join(f'{count} ({promise})' for promise, count in caught.most_common()) or 'NONE'} |", flush=True)
    sys.exit(1 if missed else 0)


main()
