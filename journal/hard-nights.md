# Hard nights: the main job when many machines fail at once

## The question, written before the run

Every run on real machines has lost one worker at a time, and none has had a takeover on purpose. Yet we promise a right answer and precise recovery when the coordinator dies,
and spot fleets are reclaimed in waves. **At the real depth, on hundreds of machines, does the night keep its promises when the coordinator is killed, when a third of the fleet
stalls or freezes for 20 s, and when a fifth is reclaimed at once, with and without notice? Does the default store help or harm?**

One machine cannot say. It lacks the terabytes that a wave must recompute or hand over, and the links that fill meanwhile. The first collapse at 600 workers did not show on 150.
Half is the smallest run that has Full's 67 GB for each worker, over 256 machines, and a reference: 20 TB on 300 workers and 160 stores.

## What happened

One run of each, of cffc6036, with default settings and `--seed 7`, by the cluster's harness with more kinds of fault. The machines were as in [the benchmarks](../docs/benchmarks-at-scale.md#machines-and-method): their cores differ by up to a factor of 2,
and their network is tunnels that run on the worker's only core.

**All three committed the right answer**, with one hash: each hub's totals and ranks were right, and two whole hubs matched DuckDB. No rerun lacked a cause, and there was no takeover but those that were forced.

| Run | Faults | Seconds | Tasks rerun, of 56,000 | What the faults cost |
|---|---|---|---|---|
| 0 | The coordinator killed in the scan, the join and the window. A silent loss every two minutes | 446 | 241 | No takeover redid an output. The job was resumed within 1.5 s |
| 1 | 100 workers stalled for 20 s in the join. 100 machines frozen for 20 s in the window | 475 | 1,183 | The stall reran nothing. The freeze redid 1,180 outputs of living workers, **and gained nothing by it**: the job stood until they thawed |
| 2 | 60 reclaimed late in the scan, with 30 s of notice. 60 more lost silently in the window | 646 | 10,839 | The notice, about 20 s. **The silent wave, 162 s, for 90 s of lost work** |

No calm run was made, so run 0 stands in for one. A fourth run, without the store, was dropped: the third had saved only two outputs there.

## Where the time went, in run 0

The limit is 259 s on these machines, and 184 s with links that cost no CPU. That is [the usual count](where-the-nights-time-goes.md#the-limit), for 333 million scans a worker in place of 1,124 million. So 446 s is **1.7 times the limit**.
Shares are of the time until 90% of the machines had finished.

| Phase | Half done, s | 90% | Last | Computing | Moving bytes | Stolen | On disk | Task waits | Slot waits | Why the last 30 were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Scan | 267.4 | 270.9 | 272.2 | 40% | 37% | 17% | 0% | 6% | 1% | 29 a fault, 1 a slower machine |
| Join | 115.1 | 117.1 | 118.5 | 45% | 37% | 15% | 0% | 0% | 3% | 20 an ordinary last task, 7 slower, 2 a fault, 1 waited for input |
| Window | 36.7 | 38.1 | 40.5 | 45% | 36% | 12% | 0% | 3% | 4% | 29 slower, 1 a fault |
| Merge | 4.3 | 4.9 | 5.8 | 40% | 30% | 9% | 1% | 1% | 19% | 21 an ordinary last task, 9 slower |
| Planning, short stages, commit | | | 8.4 | | | | | | | |

A tiny query was sent every two seconds beside each run. All 651 were right. The typical one took 0.3 s, and the slowest 1% took 1.3 s, but 10 s in run 0.

## What is wrong

1. **A wide stage is redone at a third of its pace.** After the silent wave, 5,392 scans were redone at full speed. The 2,967 joins then took 79 s, where their first runs' pace gives 25, and half of the workers were idle.
   The merge that followed took 14 s in place of 6.
2. **There is no tail, and little waiting: each machine must have less to do.** The tasks took 54,100 CPU s, and the Half of the benchmarks took 53,200, on other machines. The scan and the window have become cheaper, but the join's tasks
   went from 10,900 to 15,700. All that the machines did outside their tasks is nearly as much again, and 9,400 s of that are in the workers' own processes.
3. **A query that is sent as the coordinator dies takes 10 s**, twice in three takeovers.
4. **Half of a notice is wasted.** 17 of the 60 handed everything over, and 1,853 outputs were redone. The store held 6.2 GB while the job ran, for two saves. 22 leaving workers were called silent or stalled meanwhile.
5. **The time left** was 38% too low for the first two fifths of run 2, which no estimate could have known, but also 45% too low at one point of run 0.

The tester of waves has since found causes for the first, third and fourth on one machine, but could not repeat the false suspicions. The first is [mended](redoing-a-wide-stage.md).

## Local, on one quiet machine

The nightly job over 20 GB of JSON on 16 cores, on new data. The two commits took turns, each beside DuckDB 1.5.5, after one run to warm up. Every answer was exact.

| | Seconds | DuckDB's | Times as fast | CPU s |
|---|---|---|---|---|
| 8f8b7ed8 | 4.46, 3.99, 4.70 | 15.8, 15.4, 15.4 | 3.5, 3.9, 3.3 | 63, 56, 68 |
| cffc6036 | 4.06, 3.76, 4.00 | 15.9, 15.4, 15.8 | 3.9, 4.1, 4.0 | 57, 53, 57 |

The median fell by a tenth, but lies within the older commit's range.
