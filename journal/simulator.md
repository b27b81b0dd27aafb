# The simulator, and how far to trust it

**The problem.** Recovery goes wrong in orders of events that real processes rarely reach, and no machine here holds
the real size. So the production scheduler runs against models of the coordinator, the workers and the network.

**An oracle that excuses little.** If any fault excuses any rerun, a busy seed proves nothing. So a rerun needs a fault
that struck that very worker, and each seed draws from at most five of the nineteen kinds.

**What it found** in its first 200,000 seeds, and while the scheduler was tuned:

- 80 seeds: a worker's last word before an absence, that its disk was full, was counted all through the absence and
  failed the job. Only time during which it keeps saying so counts now.
- 3 seeds: a task that died twice beside a killer, and then under ordinary kills, was named as a killer. A death in
  company now counts half, and a suspect gets no new company.
- 14 of 100,000: once reruns could be launched before their input was whole, a killer and an innocent task waited on
  one worker and died together every time. Suspects are not launched early.

Twice the check was wrong, not the scheduler. In 51 seeds a task failed while the coordinator was down, so that its
second run looked unprovoked; the oracle now excuses exactly the tasks that really failed, where before it excused all
tasks once storage had erred. In one seed a lone worker, ten times too slow, was still making progress at the deadline
of an hour; a seed with a slow worker now has an hour plus ten times its work.

**Planted bugs.** `crates/simulator/plant-bugs.py` plants each in a copy of the scheduler. At 7fa87c0:

| Bug | Seeds of 10000 that catch it |
|---|---|
| readers of a replaced version are kept | 359 (exact) |
| only direct readers of a replaced version are redone | 93 (exact) |
| a reader's proof of its input is not checked | 314 (exact), 7 (precise) |
| every lost output is redone | 1382 (precise) |
| a stalled worker is treated as a silent one | 2753 (precise) |
| the coordinator blames workers for its own pause | 165 (no false deaths), 5 (precise) |
| waiting readers keep their worker's room | 200 (it ends) |
| partial partitions are ignored | 426 (it ends) |
| a draining worker leaves too early | 484 (drain) |
| a reconnected worker is not sent locations again | 683 (protocol), 101 (it ends) |
| a successor does not wait for workers | 613 (precise) |
| speculation ignores input size | 3439 (precise) |

The third was missed at first. With ordered connections no fault made a reader fetch the wrong version, so the proof
was never needed. The simulator now has a fault that does.

**Task costs** are from the events of one real run of the nightly job: 100 million scans, 16 workers, no broadcast.

| Stage | Tasks | CPU for each scan | Bytes written for each scan |
|---|---|---|---|
| Parse the scans | 89 | 570 ns | 9.0 |
| Join | 66 | 223 ns | 10.1 |
| Summarize the pieces of hot hubs | 33 | 74 ns | 0 |
| Rank, and group in part | 67 | 343 ns | 0.66 |
| Merge the groups | 64 | 20 ns | 0.47 |
| The other five | 63 | 10 ns | 0.16 |

The 100 MB/s of a worker's network is the workload's figure, and the spread of task times is a guess. Memory, disk
reads and the CPU that fetching takes are not modelled: that run's tasks used 124 s of CPU, and all its processes 143 s.

**The Local run, predicted and then measured.** The predictions are `simulate local` at cd8c667, made before any real
run on a quiet machine. The measurements are `benchmarks/run faults` at daf3cdf.

| 3 of 16 lost | Predicted wall: mean, worst of 5 | Measured | Prediction over measurement |
|---|---|---|---|
| None | 8.6 s | 8.1 s (median) | 1.06 |
| Silently | 14.0, 17.2 s | 13.7, 15.9 s | 1.02, 1.08 |
| Killed | 10.9, 11.7 s | 8.9, 10.7 s | 1.22, 1.10 |
| With 3 s of notice | 9.7, 10.1 s | 7.9, 8.8 s | 1.23, 1.15 |

The worst runs are within 20%. Two means are just outside: the engine got faster after the costs were taken.

**The scheduler's own cost.** With 425,000 tasks, 1,000 workers and 30 losses, at 7fa87c0, it took 1.4 million events
and gave 600,000 orders. A profile put 28% of that run's 33 s of CPU in the scheduler, or about 7 µs an event.
