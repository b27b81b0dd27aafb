# A coordinator that cannot fall behind

**The problem.** In [the first run at 40 TB](the-first-run-at-40-tb.md) the coordinator stood down six times, and called a worker stalled
1,661 times. Every event searched all workers, under one lock, so a heartbeat cost 250 to 390 µs where 2 would do. A missing output parked
each of its readers, with such a search for each, and its return queued them all again. That was 79 to 88% of a collapsed coordinator's CPU.
The threads that waited for the lock also served the sockets and the log, so lag looked like silence, and more outputs went missing.

**Why no test saw it.** The stand-ins finished their tasks at once, so none ever waited for a lost output. They now take time.
`benchmarks/slow-coordinator.sh` runs 600 of them against a coordinator with a third of two cores, with one loss and one restart.

| | Runs that stood down | False verdicts |
|---|---|---|
| 31a55ce | 4 of 5 | 550 to 938 |
| The same, at full speed | 0 of 1 | 76 |
| Only without parking ordinary tasks | 0 of 1 | 0 |
| Only without dispatch on heartbeats | 0 of 1 | 0 |
| With the changes below, and [a log that tasks do not wait for](running-ahead-of-the-log.md) | 0 of 1 | 0 |

Either patch passes, and would fail again at some larger size. So both causes were removed:

- **An event costs what it changed** (de52319). Readers that lack an output wait [as a group](../crates/scheduler/src/queue.rs). Which worker is furthest behind
  changes with the clock, so no index can say, and a search [compares 32](../crates/scheduler/src/round.rs). `crates/scheduler/tests/cost.rs` counts the
  work for each task on 100 workers and on 1,600, and allows it to grow by half.
- **Lag blames nobody** (dc59e4c). Messages are stamped when they arrive, and [a thread of their own](../crates/coordinator/src/state/desk.rs) decides on them, with the ticks in the
  same queue. A worker's heartbeats have their own thread too: about 30 verdicts of that run came from heartbeats that waited behind the first prefetch.

## At 200 TB

`real_size jobs/nightly.sql --workers 2500 --scans 1000000000000` has 2 million files and about 510,000 tasks. We ran it twice, without faults, with tasks
that take no time, and with a temporary timer of CPU round each decision. The machine's load was 60 to 115.

| | Aim | First run | After making a job's end cheaper |
|---|---|---|---|
| CPU, planners included, over the job's 221 s | 2 cores | 1.1 | 1.3 |
| Memory at the peak | 8 GiB | 7.0 | 7.0 |
| The step that ends the job in the scheduler | 100 ms | 378 | **123** |
| The step that frees its reports | 100 ms | 270 | Under 40 |
| The five steps that each add a stage of 59,000 to 192,000 tasks | 100 ms | **170 to 331** | **196 to 1,084** |
| Any other step | 100 ms | 51 | 73 |

So the limit on steps is missed. Adding a stage queues all its tasks at once, and would have to be spread over several steps. Such a step delays
launches and blames nobody. The planner takes far longer, and the workers wait for it: 80 and 110 s before the first stage, and 43 and 33 s before the repartition that follows the join.

We had blamed the planner's wait on each reader being sent every location. A profile showed three other things:

| Cause | Its part of one profiled run | Change |
|---|---|---|
| Before the repartition, the planner copied all of the shuffle's cuts for each bucket that it divided, only to replace them | 20 s of the planner's CPU | It copies only the keys and the order |
| Postcard called `memcpy` for each number of each location | About 22 of the coordinator's 89 s, and 4 s since. The loop round it went from about 6 to 9 s | Frames copy short numbers in line |
| The input is hard links, so each of the 2 million files had its whole path resolved | About half of the wait for the first stage | Each folder is resolved once. Input without hard links never paid this |

Two runs of each version in turn, on one machine at a load of 98 to 152:

| | Before | With all three |
|---|---|---|
| Wait for the first stage | 71 and 49 s | 78 and 38 s |
| Wait for the repartition | 21 and 26 s | 2.0 and 3.0 s |
| CPU of the coordinator and its planners | 175 and 175 s | 122 and 107 s |
| The whole job | 170 and 133 s | 123 and 83 s |

The first wait follows the machine's load too closely to show a gain. The rest of it is listing a folder and making its URLs. The long steps are as they were.
Each reader is still sent every location. A third of the scheduler's thread goes to looking through all workers for one that can take a copy.

We also tried the simulator's rough night at this size, with 190,000 scans and 70,000 readers. It had printed nothing after 446 s of CPU, and was
stopped. We do not know whether that time was the scheduler's or the model's. Faults at this size have since been measured with stand-ins, below.

## The long steps, again

One more run, at a load of 40 to 80, had steps of 205, 226, 168, 259 and 608 ms of CPU for its five large stages, and 124 ms for the job's end. We saved the stages' shapes, and replayed them
through the scheduler alone. These are milliseconds of CPU, the median of three runs, at a load of 45 to 75. The launches were the same in all.

| Stage | Tasks | Inputs | Before | Readers counted from the leaves up | And common inputs found by sorting |
|---|---|---|---|---|---|
| Scan | 176,667 | 0 | 208 | 234 | 242 |
| Join | 68,102 | 136,204 | 310 | 268 | 197 |
| Repartition | 30,604 | 30,604 | 151 | 122 | 99 |
| Summaries | 72,985 | 72,985 | 230 | 219 | 180 |
| Window | 73,020 | 343,936 | 571 | 403 | 371 |

Neither change touches the scan, so its row shows the noise. The last column also marked the new tasks as stale in bulk, which showed no gain there and was left out.
To count the readers of equal ranges in a hash map did nothing for the window, whose tasks each read their own narrow ranges of summaries.

What was left was spread evenly: reviewing and queueing each task, building the stage, its homes, and the first 5,000 launches. We concluded that each would have to be divided over
several steps, which adds a half-admitted stage to every rule of recovery. That was a wrong guess.

## Shortening the steps

**Adding a stage** is still one step. But what needs only its shape is [prepared](../crates/scheduler/src/prepared.rs) before the lock is taken, in 15 to 100 ms. And new tasks
need no review one by one, since all have the same answer. These are milliseconds of CPU in a replay of saved shapes through the scheduler alone: one run of each, side by side, at a load of about 85.

| Each row adds to the last | Scan, 191,805 tasks | Join, 68,572 | Repartition, 59,529 | Summaries, 80,627 | Window, 80,706 | The job's end |
|---|---|---|---|---|---|---|
| Before | 210 | 193 | 136 | 185 | 327 | 80 |
| Prepared apart, queued in bulk, and freed on another thread | 63 | 109 | 88 | 94 | 173 | 23 |
| A flag for each common input, in place of a search | 80 | 81 | 77 | 93 | 142 | 20 |
| At most 1,250 launches in a step | 58 | 65 | 53 | 67 | 91 | 21 |

The first three rows gave the same launches and prefetches. The last row's window took 114 ms in a second run, which shows the noise. Four more changes each showed no gain beyond that:
smaller queue entries, marking the tasks while preparing, keeping their homes in an array of their own, and subscribing a home once for each stage.

**A plain limit on launches failed twice**, in `cost.rs`. When any next step went on, heartbeats did the searching. When only steps that change something did, a takeover
cost 555 looks for each reader, against 246 in a small cluster. So a step fills every empty slot, and the limit holds only for tasks that queue ahead. With that,
the real window step took 174 ms again, where it had taken 114. So a stage of 50,000 tasks leaves its launches to the next step.

**Faults showed a longer step.** `real_size --rough` now gives the stand-ins a night's pauses and losses, and the coordinator logs its long steps. The longest was the return of a stalled worker.
A blocked reader waits for the last missing output, and outputs are reviewed from the last. So each of the worker's 80 outputs woke thousands of readers, which then waited for the next.
They are now woken when no other task is stale.

| `real_size --rough`, ms of CPU, at loads of 10 to 120 | Longest step that adds a stage | Longest other step |
|---|---|---|
| Before, two runs | 553, 563 | 973, 1,191 |
| The last row above, with one more loss | 109 | 816 |
| And readers woken once, with three of the four small changes | 114 | 59 |
| And every empty slot filled | 174 | 67 |
| And a huge stage launched by the next step (a18b2b6c), two runs | 66, 66 | 109, 119 |

Small clusters decide as before. The whole traces of 2,000 of the simulator's seeds were equal before and after, but for the count of reviews. That was checked before the last row's change, which no seed is large enough to reach.

**What was left at a18b2b6c.** A calm run met the limit, and a rough one missed it in up to three steps.

- Those steps follow a new stage, and make some 7,500 records, which is three for each worker. The limit is waived while the best offer is an empty slot. The likely cause is
  a replacement, which is the home of nothing, and so stays empty until all homes are served. To waive the limit only for launches into empty slots is untried.
- A successor had two steps of 120 ms in its first seconds, which we did not profile, and peaked at 8.3 GiB.
- A quarter of the scheduler's thread still goes to looking for a worker that can take a copy, and a fifth to `late_input_ms`, which goes through the late workers.
- Stand-ins have no stalling links, and a lost one refuses connections and is not silent. The simulator has both, but was not run at this size again: its model tracks each pair of workers.

## One buffer for all workers

**The memory was not the replay's**, as we had guessed. A successor had 2.8 GiB when its tasks ran again, and 5.0 once it had launched the repartition. That stage's plan is 810 KB,
and each of 2,500 connections kept a write buffer as large. A large plan now goes to the socket from the one copy. A quarter of the
connections' CPU went to encoding the same lists of locations, which are now [encoded once](../crates/coordinator/src/workers/locations.rs).

The scheduler's three leads were right. `cost.rs` counts each by itself:

| Cause | Change | Before | After |
|---|---|---|---|
| A worker that is the home of nothing lifted the limit on launches | Past the limit, only homes with an empty slot are served | 3,200 launches in a step | 1,600, one for each home |
| Each output that was worth a copy searched all workers, while all their windows were full | A set of the workers whose window has room | 4.5 times the looks of a job without copies | Under 1.5 times |
| A narrow input was compared with every late worker | Its few holders are looked up | 1,142 looks for each of 200 workers, and 6,987 for each of 1,600 | They grow by less than half |

**The first try at the launches failed.** It ended the step at the first launch past the limit that filled no empty slot. But a worker that is given a bundle is at once a home,
and takes its second task before the next worker has its first. So 625 of 1,600 workers got work, and a takeover cost the same 555 looks for each reader as with a plain limit.

Adding the window stage then took 62, 77 and 100 ms in three runs. A third of the last went to passes over the tasks' inputs and to sorting the queue, which need only
the shape. Those are now prepared too (c3b00ae3).

| `--rough --restart`, under `perf` | Load | The successor's CPU | Peak GiB | Longest step that adds a stage | Longest other step |
|---|---|---|---|---|---|
| ade863ad | 120 to 150 | 120 s | 7.6 | 38 ms | 54 ms |
| e8dce696's changes, two runs | 50 to 130 | 78, 83 s | 4.9, 4.5 | 62, 100 ms | 53, 80 ms |
| c3b00ae3 | About 80 | 89 s | 4.9 | 68 ms | 52 ms |

The first row did not repeat the long steps of a18b2b6c, and added its window stage in 33 ms. So one run says little about the longest step, and the gain of c3b00ae3 rests on the profile,
where those passes are gone, and on adding one made-up stage: 69 to 102 ms before, and 57 to 84 after, six runs each.

**What is left.** Of [seven further runs](../docs/benchmarks-at-scale.md#the-coordinator-at-200-tb), one had one step of 105 ms. It made 1,250 launches while the summaries ran, 5 s after a loss.
That run was not profiled, and two that were did not repeat it. There are two suspects:

- Nothing bounds a step's reviews. A tick may review every attempt, or a return wake every reader, and the same step then makes its launches.
- In three of the profiled steps, the kernel took 20, 31 and 40 ms to zero new pages for the thread.

A stage of just under 50,000 tasks is still added and launched in one step. One of 15,000 took up to 68 ms, and the job has none in between.
