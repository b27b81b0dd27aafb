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
- 1 of 50,000, later: three tasks waited on a worker for a lost output, a second loss blocked a fourth, and two more
  came in its place. A task that would be the fourth to wait is now taken back.

Twice the check was wrong, not the scheduler. In 51 seeds a task failed while the coordinator was down, so that its
second run looked unprovoked; the oracle now excuses exactly the tasks that really failed, where before it excused all
tasks once storage had erred. In one seed a lone worker, ten times too slow, was still making progress at the deadline
of an hour; a seed with a slow worker now has an hour plus ten times its work. Much later it was wrong a third time: it took an
attempt that had hung on its disk for 30 s to need no input, although guarantee 4 has lost input redone then. It now excuses exactly those attempts.

**Planted bugs.** `tools/simulator/plant-bugs.py` plants each in a copy of the scheduler. Just after 0c7e3fb:

| Bug | Seeds of 23,000 that catch it |
|---|---|
| readers of a replaced version are kept | 826 (exact) |
| only direct readers of a replaced version are redone | 218 (exact) |
| a reader's proof of its input is not checked | 743 (exact), 16 (precise) |
| every lost output is redone | 2989 (precise) |
| a reader that leaves is counted as staying | 2153 (precise) |
| a started rerun is stopped when its last reader ends | 23 (precise) |
| a stalled worker is treated as a silent one | 5509 (precise) |
| the coordinator blames workers for its own pause | 344 (no false deaths), 7 (no false alarms), 4 (precise) |
| waiting readers keep their worker's room | 431 (it ends) |
| waiting readers pile up on a worker | 982 (memory) |
| partial partitions are ignored | 1095 (it ends) |
| a stall is charged as slowness is | 593 (no false alarms), 1 (precise) |
| a draining worker leaves too early | 1019 (drain) |
| a reconnected worker is not sent locations again | 1499 (protocol), 393 (it ends) |
| a successor does not wait for workers | 1169 (precise) |
| speculation ignores input size | 8039 (precise) |
| a home is not told where outputs are | 6483 (protocol) |
| a home keeps a version that was replaced | 7 (only a job's own fault fails it) |
| a worker that only prefetched is not told that the job ended | 962 (tidy) |

At ade863a the fifth and sixth needed new patterns, and all 19 were still caught. The last but one was by only 2 seeds.

The third was missed at first. With ordered connections no fault made a reader fetch the wrong version, so the proof
was never needed. The simulator now has a fault that does. The sixth was a real bug, which the audit found and the
oracle had passed: each start had a lost output to excuse it. Now a task may not start again after the scheduler itself
stopped its only sound attempt.

**One bug that no seed catches.** The tenth lifts two limits at once: on launching a reader that must wait, and on
keeping one that a later loss has blocked. Lifting only the second passed all 10,000 seeds, and every transcript. The
transcript "A second loss blocks no more than three readers for each slot either" now fails without it.

Two more bugs in homes broke no promise, because each mechanism covers for the other: leaving a lost home's tasks with
it, and stealing nothing from a home that gets no work. They are not in the script.

**Task costs** are from the events of the nightly job on 30 one-core machines and 3.2 billion scans, at 3b6f7b2. They
include each stage's share of the machine's CPU outside the tasks, such as the scan's download.

| Stage | Tasks at 3.2 TB, and at 40 TB | CPU for each scan | Bytes written for each scan |
|---|---|---|---|
| Download and parse the scans | 3,000; 36,000 | 460 ns | 11.7 |
| Join | 2,400; 32,000 | 125 ns | 10.3 |
| Summarize the pieces of hot hubs | 2,400; 32,000 | 19 ns | 0 |
| Rank, and group in part | 2,400; 32,000 | 107 ns | 0.75 |
| Merge the groups | 800; 2,700 | 8 ns | 0.09 |

A shuffled byte costs a core 8 ns and a request 0.4 ms, both ends together. The reader is charged for both, and its
transfers take 72% of its core while they last. Disks are not modelled, nor are the stores, nor keys that cost more
than their bytes.

| Calm run | Measured | Simulated | Bytes sent for each one written: measured, simulated |
|---|---|---|---|
| 30 machines, homes of equal size (the run that gave the costs) | 121.3 s | 123.4 s | 1.17, 1.17 |
| 30 machines, bundles only | 118.2 s | 127.7 s | 1.03, 1.08 |
| Long, predicted before it ran, with the cores of those 30 machines | 200.7 s | 134.3 s | 1.19, 1.11 |
| Long, with the speeds of its own cores | 200.7 s | 194.9 s | 1.19, 1.11 |

So the blind prediction was **33% short**. Long's machines took 1.55 times as long for the same work, in computing and
in moving bytes alike, and no model of the scheduler can know that. The last row takes that one factor, and the spread
of the speeds, from the run itself; it also has the changes in [the ends of stages](the-ends-of-stages.md), which are
worth a few seconds. Its four large stages take 112, 45, 5.9 and 27.3 s, where 108, 49.5, 7.9 and 27.6 were measured.
`workload::cluster` now has those cores: four in five are within a fifth of the median, and the fastest is 2.7 times as
fast. The real size then takes 590 s, and on cores like the first 30 it took 387 s.

**Losses at the real size** are silent, at random times, and each victim is replaced after 10 s. The calm run takes
588.3 s, and differs by a second or two with any small change. A test holds these to 3% and 10%:

| Losses an hour | In each run | Four seeds, s | Worst |
|---|---|---|---|
| 30 | 6 | 589.5, 592.5, 595.6, 601.5 | +2.2% |
| 120 | 22 | 607.2, 613.4, 618.8, 620.4 | +5.4% |

On Long, one loss at each of 32 evenly spaced moments adds 1.9 s to the wall time on average, and 7.0 s at worst. At
the real size, over 24 moments, it is 1.5 and 7.7 s: 0.4 s in the scan, 3 to 4 s in the join, and most at the join's end.
Wide takes 10.5 s when calm, and 19.3 to 21.8 s with 30 losses; its stores are not modelled. None of these has
been compared with real losses on the new shuffle.

**A freeze of 20 s** at the real size reruns nothing if it begins in the first 312 s, which is the scan but for its last
30 s, or from about 355 to 400 s, early in the join. That is **about 60% of the job**, judged from some twenty moments.
At 320, 330 and 420 s it redid about 60 tasks, and in the summaries and the window stage about 170. It never added more
than 6 s. Some of these runs have one or two speculative attempts, as calm runs do.

**Keeping it fast.** Early prefetching is work for each producer and worker: 240 million pairs in the test with 400,000
tasks, which then took many minutes. All homes are told the same locations, so they now share one chain of batches,
and a batch's size is rounded to a power of two so that homes of different widths share it too. Each home still reads
each batch from the source's disk, at its own time, so the oracle sees as much as before. A run takes about 35 s of CPU.

**Memory.** One worker with `--memory 4GiB` ran the nightly job on 20 million scans, at 0ab7b69:

| Largest join task, unpacked | 17 MiB | 66 | 137 | 258 |
|---|---|---|---|---|
| The worker's peak | 639 MiB | 842 | 1,093 | 1,371 |

That is about 590 MiB, and 3 bytes for each unpacked byte or 9 for each packed one, of which two tasks' staged input
makes 2. [`memory.rs`](../tools/simulator/src/memory.rs) adds these up whenever a worker acts. The real worker spills
staged input, so the sum breaks only for tasks that are too large. What the scheduler can get wrong is how many tasks
stage their input on one worker. We first guessed a bound of four a slot from one stage, and 5 of 10,000 seeds reached
five, which is what the rules allow: three that wait for a lost output, and two that do not. None of the first 110,000
seeds piled up more by repeated losses. A later one did, and is the last of the findings above.

**The Local run, predicted and then measured.** The first predictions, at cd8c667, came from the table above, before any
real run on a quiet machine. The measurements are `benchmarks/run faults` at daf3cdf.

| 3 of 16 lost | Predicted wall: mean, worst of 5 | Measured | Prediction over measurement |
|---|---|---|---|
| None | 8.6 s | 8.1 s (median), 7.8 s (mean) | 1.06 |
| Silently | 14.0, 17.2 s | 13.7, 15.9 s | 1.02, 1.08 |
| Killed | 10.9, 11.7 s | 8.9, 10.7 s | 1.22, 1.10 |
| With 3 s of notice | 9.7, 10.1 s | 7.9, 8.8 s | 1.23, 1.15 |

Two means missed 20%. We blamed costs that had aged, which was half of it. The other half is that sixteen workers on
sixteen cores want about 1.2 cores each, with their fetching and serving. So a lost worker's core is not lost: the
runs with notice kept 14.5 cores busy, as many as the calm ones. Against the same measurements and their times of loss:

| Predicted mean over measured | Silently | Killed | With notice |
|---|---|---|---|
| A calm run of 9.0 s, and a core for each worker | 1.09 | 1.26 | 1.24 |
| A calm run as long as the measured ones | 1.04 | 1.17 | 1.11 |
| And survivors share the freed cores | 1.00 | 1.04 | 0.98 |

This explains the miss, but is no prediction: those runs' events were not kept, so the tasks are a later run's, scaled.

**Replay.** Since 32754c6 the simulator [takes a job from a calm run's events](../tools/simulator/src/replay.rs). A
task's CPU is its own, and the rest of its time shrinks as fewer workers are busy. `benchmarks/run faults predictions`
makes the comparison afresh. Its first run (20226f5: 20 million scans, one of six workers lost, three seeds, on an
overloaded machine) gave 0.88 to 0.95 of the measured means. On the two calm runs of 600 real machines (28.1 and 27.8 s), with the scheduler of that
day, replay gave 25.9 and 28.3 s. With 30 silent losses it gave 40.4 and 40.6 s, where 44.6 and 44.5 were measured. The
cost of a request there, 1 ms, was read off those same calm runs.

**The scheduler's own cost.** With 425,000 tasks, 1,000 workers and 30 losses, at 7fa87c0, it took 1.4 million events
and gave 600,000 orders. A profile put 28% of that run's 33 s of CPU in the scheduler, or about 7 µs an event.

## Predicting Long

No model of the scheduler can know how fast tomorrow's machines are, so [`predict.py`](../benchmarks/cluster/predict.py) takes that
from one calm run (7742fc9).

- **Input:** the plan, each task's CPU, each machine's speed, the hypervisor's part, the CPU for a shuffled byte, and the CPU
  for a scan's download. Together these are all the time that the calm run's machines were not idle, about 88% of it.
- **Predicted:** where and when each task runs, which bytes move, all idle time, and what faults cost. Of a run with faults
  it is told only their kind and times. It draws its own victims, eight times.

| Calibrated on | Run | Measured, s | Predicted, s | Error |
|---|---|---|---|---|
| The calm run at 59bfcf1 | Itself | 163.9 | 165.5 | +1% |
| The same | 6 lost | 174.0 | 171.3 (170.2 to 173.2) | -2% |
| The same | One frozen for 20 s | 160.0 | 164.4 (161.9 to 168.1) | +3% |
| The calm run at d44b3d0 | Itself | 200.7 | 202.4 | +1% |
| The calm run between those | Itself | 178.1 | 182.3 | +2% |

In the first row every stage ends within 2 s of its real end, and 1.13 bytes are sent for each one written, as measured. A run
that predicts itself tests only the idle time, though. And 15% of the wall time is a weak test of losses, since six of them
cost only 6%: the simulator gave them **5.8 s where the two runs differ by 10.1**. Calm runs differ by about 4 s, so that is not
shown to be wrong, nor right. The first try was 16% short, because a replayed stage's output had no size and its prefetches
took no time. No constant was fitted to these runs.

The synthetic `long` and `real` keep their costs, as does the older workload `fixed_nightly`, because the fault tests'
times and limits were chosen for them.
