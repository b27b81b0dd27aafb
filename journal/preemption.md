# Stopping tasks for a job that is kept waiting

**The problem.** On three slots, an analyst joined ten million scans to themselves by hub. The nightly job, at priority 1, started no
task for five minutes. [Fair queueing](fair-queueing.md) only says who gets the next free slot, and that join's tasks would have
run for hours. The same query kept every small query waiting too. Beside analysts who kept small disks full, the night did start,
but did not end: only 24 failures of one task, on many workers, set another job aside.

**The choice** is in [preemption.rs](../crates/scheduler/src/preemption.rs). Each tick divides the slots themselves among the jobs that want them, by the
weights of the fair queue. A job that has lacked its share for a second makes the jobs in its way *yield* to it, if they have had a task running
all that time. From then on it takes their youngest attempts whenever it lacks slots, and they are *curbed* to their shares. A job of the same priority
does this only for its first slot. Nothing is stopped for a less urgent job.

Stopping a task needs no new machinery. It is an attempt that ended, so [the one rule](recovery-policies.md) queues the task again.

## What each part gains

`simulate runaways`: the nightly job of 25 to 28 s arrives when the others have every slot. Cells are its time over its time alone. Each row changes one thing.
The rows were measured before the last three changes below, which moved no cell of the first row by more than 0.01.

| | 2 workers | 4 | 8 | 16 | 16, forty runaways | 100, forty runaways | 16, full disks | Tasks stopped in all |
|---|---|---|---|---|---|---|---|---|
| **What ships** | 1.04 | 1.04 | 1.03 | 1.09 | 1.18 | 1.13 | 1.24 | 1,254 |
| No preemption | Never | Never | Never | Never | Never | Never | Never | 0 |
| No curb | Never | Never | Never | Never | Never | Never | 1.25 | 20,242 |
| Disks are not cleared | 1.04 | 1.04 | 1.03 | 1.09 | 1.18 | 1.13 | Never | 1,249 |
| A wait of 3 s | 1.11 | 1.11 | 1.11 | 1.16 | 1.40 | 1.20 | 1.39 | 888 |
| The share is rounded down | 2.00 | 1.38 | 1.20 | 1.17 | 1.27 | 1.14 | 1.25 | 1,318 |
| To the nearest | 1.04 | 1.04 | 1.20 | 1.09 | 1.18 | 1.14 | 1.24 | 1,277 |
| No slots are kept between stages | 1.04 | 1.05 | 1.04 | 1.09 | 1.19 | 1.12 | 1.24 | 1,527 |

- **The curb is the larger half.** Without it the runaway is charged a few milliseconds for each stopped attempt, soon has the lowest lead, and takes the slot back.
- **A second, and not a few.** A small query beside a runaway takes 1.1 s, against 3.1 s, and the target is 2. The price is a third more tasks stopped. With tasks of
  ordinary length nothing is stopped at all: every row of `simulate sharing` is the same with and without preemption.
- **Rounding up** means that on up to twelve slots, a job with long tasks stands still while a more urgent one wants them all. Jobs with short tasks never yield, and keep their thirteenth.
- **Keeping slots between stages** gains no time in the simulator, where a stop is free. It spares a fifth of the stops, and a real one kills and starts a process.

## What went wrong on the way

| The first version | How it showed | Now |
|---|---|---|
| Held each job that yields to its own share, rounded down | Forty analysts with a fifth of a slot each would have stood still for the whole night. Seen by reading | They share one allowance |
| Curbed a job for any job that it had yielded to | Two equals on one sound worker yielded to each other, and each was allowed half a slot. 17 of 25,000 seeds never ended | An equal curbs only while it is small or has no slot |
| Counted attempts on sick workers as slots that a job wants | The same seeds: a sound slot was kept idle for an attempt that hung elsewhere | Only workers that may be given work count |
| Took an attempt that was still fetching for the youngest, and took back all that its job had queued ahead | One small query aborted 15 fetches on 16 workers | Only running attempts are stopped, with what waits behind them |
| Stopped an attempt that hung on its mount for an equal | That erased the evidence against the worker, and the next job hung there. With four of five workers sick, 5 of 1,000 clusters took 45 to 105 s, against 43 at worst before | An equal leaves idle attempts alone. The worst is 43 s again |
| Took it for granted that a freed slot goes to the job that it was freed for | The suite's seeds passed, but 33 of 87,000 others never ended. Two equals stopped each other's fetches in turn, or a job of a lower priority used their allowance, 21,000 times over | Each priority has its own allowance, and a fetching job has its slot. Underneath, a job that gets no further by stopping tasks waits twice as long before each next time |

## What a tester found

The cases above had few runaways for their slots, and sound workers. These never ended in the simulator:

| Case | Why | Now, over its time alone |
|---|---|---|
| The night beside 40 runaways on 3 or 4 slots, or beside one more each second on 16 | A freed slot went to a runaway that had not yet yielded. The stops counted as in vain, and the waits doubled without end | After two stops in vain, the others launch nothing until the next tick: 1.2 to 1.5 |
| The night beside 64 runaways of one task each | The same, also through the express lane | 1.2 on 16 slots, and 1.9 on 3 |
| A query of 15 s beside one runaway of its own priority | Its task was queued behind the runaway. That worker counted as unsuitable, and a slot freed elsewhere went back | The task moves to the freed slot: 1.8 to 2.1 |
| An urgent job that has lost a worker | The first task in its queue lacked its input, so the job seemed to want no slot | A job without any attempt wants slots for all that it has queued |
| An urgent task that is slow or hangs on a sick worker | A second attempt did not count as a wanted slot | It does |
| An urgent task that has failed on a broken worker | That worker's idle slot counted as the job's own | A job that stands still beside idle slots takes one from a less urgent job |

The last three showed when runaways were added to the random seeds, whose own tasks all end. Also left: an equal that is neither small nor due a whole slot waits, and so did a few seeds in which most workers were broken.

The first fix paused the others at every stop. That gained little, and played seeds 1001254 and 1168428 into the open bugs that blame a sound worker. Those bugs remain.

## Dozens of runaways

Each runaway runs for a second before it yields, and a stop any sooner would hit small queries too. So their number at a time is limited instead. Once a job has had a task stopped for it, the less urgent jobs
that have finished no task are on *trial*, and share a thirteenth of the slots, or one.

| The night over its time alone | 3 slots, 40 runaways | 3, 64 of one task | 3, one more each second | 16, 40 | 16, 64 of one task | 16, one more each second |
|---|---|---|---|---|---|---|
| Before | 1.53 | 1.85 | 1.45 | 1.16 | 1.22 | 1.39 |
| Trials on an eighth of the slots, or one | 1.14 | 1.33 | 1.13 | 1.18 | 1.16 | 1.25 |
| And none while the time lost to them exceeds an eighth | 1.12 | 1.20 | 1.12 | 1.21 | 1.15 | 1.24 |
| But jobs of the last 5 s go first, and ignore that | 1.13 | 1.19 | 1.13 | 1.21 | 1.15 | 1.26 |
| **A thirteenth for an eighth** | 1.10 | 1.19 | 1.13 | 1.18 | 1.15 | 1.24 |

The fourth row is for small queries, which would wait behind every runaway's trial. One that comes amid the night and 64 runaways takes 0.3 s on 16 slots, as before. On three it takes 6.3 s, where it took 24.5. That still misses 2 s.

With real processes on four slots of a busy machine, in single runs with `--overflow none`:

| The night, in seconds | Alone, before and after | Beside 40 runaways | Alone, before and after | Beside four that hold disks |
|---|---|---|---|---|
| 20 million scans | 5.2, 6.1 | 6.9 | 5.9, 6.0 | 8.0, and all four were set aside |
| 80 million | 18.1, 20.5 | 21.9 | 17.1, 20.4 | 19.1, with three quarters of the disks taken |

So it costs one to two seconds, most of which is the wait before the first stop. A job of under eight seconds misses 1.25 for that.

**A test that timed out.** `test_a_runaway_query_keeps_nobody_waiting` once waited in vain for a start with the reason `preempted`, when its runaway had two tasks a slot. We repeated that six times and read the events.
The slot went back to the runaway within 0.5 s each time, but twice to the first run of another of its endless tasks. So the job had resumed, and the test was wrong.
`test_a_stopped_query_with_more_tasks_than_slots_gets_every_slot_back` now keeps that case.

## Never starving a long task

The youngest attempts go first, and a job keeps its share, rounded down. That saves nothing whose share is under one slot. We weighed, on paper:

- **Sparing a task after three stops.** A day of small queries would make every runaway immune before the night came.
- **Doubling the time for which it is spared.** A runaway's grows as fast as anybody's.
- **Counting by priority**, which ships. Once three jobs have left a job without a running task, its oldest attempt is spared by jobs that are no more urgent than those. Queries
  cannot make anything immune to the night. Spared attempts take at most a thirteenth of the slots, or one.

On one slot, a runaway can thus come to block small queries after the third. One slot cannot serve both. A new coordinator counts anew.

## Not built

- **A small query stops no task of an urgent job**, although it is due an eighth of the slots. With four workers and urgent tasks of 8 s it waits up to 9.9 s.
- **Equals do not stop each other down to even shares.** Their tasks are worth the same, so that would only waste work.
