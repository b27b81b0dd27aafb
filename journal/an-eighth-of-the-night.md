# An eighth of the night, on real machines

## The question, written before the run

Do the [new reactions](reactions-that-cost-less.md) hold on real machines at the real depth, and what limits the job once they do?

One machine cannot say. Its workers share their cores and a loopback, its links stall only as we script them, and its disk holds the input of one
worker at that depth. The simulator predicts 700 s, but it was wrong about the first run.

Full costs over 500 core-hours, and should wait for an engine that has met real links. An eighth of it costs about 50: 75 workers and 40 stores of one core, 25 billion
scans, and one silent loss every two minutes. Narrow runs beside it as the control. It is also the first use of the mended harness.

## The answer: they hold, and the cores limit the job

One run of each, at f56c8dd. The eighth took **379 s** with four losses, and Narrow 291 s, which is 310 s for the same depth: a ratio of 1.22. Both answers were right. It cost 34 core-hours.

| | The first run at 40 TB | The eighth |
|---|---|---|
| Scan, join, summaries, window: s | 452, 728, 357, not done | 230, 94, 11, 38 |
| Workers idle | 12 to 60% | 2% |
| Outputs of living workers that were redone | 13,592 | 0 |
| Sent over written | 2.1 | 1.09 |
| Source reports | 64,994 | 115, of the three workers that were lost before the end |
| Takeovers | 6 | 0 |

The losses cost 5.1 s of the cluster's time in work that was redone or discarded. The workers were idle only for about 3 s at each end of a stage.

Where a scan's 1,137 ns of a worker went:

| Tasks | The worker's own process | The rest of its machine, mostly tunnels | Taken by other guests | Idle, and the remainder |
|---|---|---|---|---|
| 543 | 92 | 303 | 169 | 30 |

So moving bytes costs nearly three quarters of what computing does, and each byte that a shuffle saves is worth more than it looks on one machine. The stores were 26% busy.

**What it does not show.** No link stalled and no machine paused. The network of these machines delays packets only once it has over 256 of them. So the
rules for sick workers never came into play, and the old engine might have finished this too. We wanted a run of 280 machines next. It would have cost about 90 core-hours, and left too little of our
allowance for Full to take even 12 minutes, so we kept the allowance for Full.

**Wrong guesses.** The simulator gives 614 s for a calm Full, which is far above these runs. Much of that may be the machines: Narrow had taken 387 s on another day, with 31a55ce.
For a minute we also believed that a slot's main thread, which only downloads, used as much CPU as its task. `top -H` shows the whole process in that thread's row.

The harness generated the input in 5.7 minutes, with no store starved. The spare store ran, but no store was lost.
