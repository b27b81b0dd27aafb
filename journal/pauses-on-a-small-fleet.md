# Where short pauses cost time, and what could not be had

**The problem.** With a tenth of 12 workers paused, each for 1 to 5 s, and links of 20 Mbit/s, the nightly job of 10 million scans took 1.45 times its calm 27 s. The target was 1.25.
We blamed the sample and the summaries, which compute for 0.1 s and took 7.6.

**That was mostly wrong.** Somebody is paused nine tenths of the time. So every stage that needs all workers waits about 2 s, and if it is spared that, the next one waits for the same worker.
With [counts in place of the summaries](counting-while-shuffling.md), six real runs took 34 to 41 s. The join, which takes 1 s when calm, took 3 to 8.

`simulate pauses EVENTS.jsonl 400` plays a calm run's events under such pauses. Real runs had 16 seeds each, on a loaded machine, and their means are good to about 1 s.

| Change, each by itself unless it says so | Simulated s (calm 24.0) | Real s (calm 27) | Real MiB sent |
|---|---|---|---|
| None | 37.1 | 39.5 | 191 |
| A bound: the sample waits for nobody | 35.4 | | |
| A bound: nor do the summaries | 34.8 | | |
| Small stages are copied after a pause too, and not only during one | 36.3 | | |
| A stage is small by all its outputs together, and may have 8 for each worker, not 4 | 36.0 | | |
| **Those two, which were kept** | **34.0** | **37.1** | 200 |
| No task is stolen from a stalled home that is also its source | 36.9 | | |
| The same, on top of the two | 33.7 | 37.2 | 200 |
| Homes fetch two more buckets at each end, so that a task between two homes needs no fetch of its own | 36.7 | | |
| Both, on top of the two | 33.2 | 37.8 | 224 |
| A new stage's tasks are shared out at once after a pause too | 37.1 | | |
| Stages eight times as large are copied, after a pause too | 34.1, with 1.5 times the bytes | | |
| Those four and both bounds | 30.7 | | |

The two that were kept gain more together than apart, because a stage's readers gain only if *every* output has a copy. Of the window's 53, only 12 to 20 had.
The commit "Try five ways round short pauses" has them all.

**The trials remembered any lateness, for 30 s.** With that, cut to 10 s, one of 400 simulated clusters with four sick workers of five took 45.06 s, where 45 are allowed. Their trouble is broken links, which says
nothing of the next pause. So only a worker that is quiet is remembered, for 10 s. That simulates as 34.0 s too. The real runs are of the trials' rule.
The seed that showed a known issue, a sound worker blamed for another's slow link, no longer does. That is chance, and the test now has a seed that shows it with either rule.

**The target is missed: 1.37 on average, and 1.66 at worst.** Even if the two stages cost nothing, the simulator gives 1.28. The scan's end, the join and the window each need every worker awake once,
since each is a home or holds the only copy of a large output. To go lower we would have to copy the large shuffles, or rerun what a paused worker has, and a stall must rerun nothing.

**The 37,067 copies at 40 TB were not the summaries either.** The events have none of that stage. 32,948 were the window's outputs, of 5 MB each, copied as a checkpoint once the job had evicted.

## A long rerun is not divided

A loss at 80% of that job costs 15 s, of which 14 are one scan on one worker. We looked for a way to divide it that leaves its output the same, and built none.

- That task is one compressed file, which cannot be entered in the middle. It is long for that very reason: the planner has already divided whatever can be.
- A task of several files could be divided, but not its output. Where a run of the shuffle file ends, a row's side of a cut tie, `random()`, and what a partial aggregate holds all depend on the rows before.
  Other bytes have another digest, and everything that read the old output would be redone.
- Other workers could parse files and send their batches to one worker, which writes them in order. That is exact, but is a second way to run a task, and spares only the parsing of tasks that are short anyway.

A [copy](recovery-policies.md) would spare the rerun, and that output gets none: shorter scans have spent the budget before it ends. We left that too. By arithmetic, its 6.6 MB would hold its link for 2.6 s
while every home waits for the same bytes, in every run, to spare 6 s in one loss of twelve. The next longest scan takes 10 s.
