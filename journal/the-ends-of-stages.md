# The ends of stages, and what a loss waits for

**The problem.** Once [the simulator](simulator.md) had cores of different speeds, it showed 2.5 to 3 s of empty slots
at the end of every large stage of Long, 15 s of 134 in all, and single losses that cost up to 11 s. Its traces said
why. All figures here are simulated wall times: `simulate sweep` and `simulate storm` give them.

**Slow cores got the last tasks.** Equally loaded workers took turns, so the worker that had idled longest took over a
waiting task, stole a bundle or got a rerun, even if it was the slowest. With cores that differ 2.8 times:

| Each row adds to the last | Long, calm | With one loss, mean | Worst loss |
|---|---|---|---|
| At 98972b2 | 134.3 s | 137.4 s | 11.1 s |
| The fastest of the least loaded workers goes first | 133.4 | 135.5 | 6.6 |
| A waiting task moves only if it would end sooner | 130.7 | 132.5 | 6.1 |
| A thief takes only as many tasks as even things out | 128.4 | 130.7 | 8.2 |
| As it was kept (508ab1c) | 128.5 | 130.3 | 6.7 |

Wide went from 9.2 to 6.7 s, and with 30 losses from 19.3 to 15.0 at worst. The real size went from 399 to 387 s. The
worst loss is one of 32 or 48 moments, and moves by a second or two with any change.

**A lost home's tasks queued on one link.** They have no home, so they run last, and the first worker to run out of its
own tasks claimed several in one bundle. Every loss in the join thus added 3 s to the short stage of summaries on Long,
and cost 11 s in all at the real size. Now, when no worker is idle, a bundle is at most one worker's part of the tasks
that have no home. The same loss at the real size costs about 2 s.

**A rerun on a slow idle worker held up its readers.** Near a stage's end the idle workers are often the slow ones. One
scan took 9 s there, while a fast worker would have been free in 1 s and done in 3. A rerun that readers wait for now
goes where it will finish first, one to a slot. With the slower cores of the real Long run, that took a loss from 2.7
to 2.1 s on average, and the ninth of ten from 7.0 to 4.5 s (0c7e3fb has both changes).

**Two faults that the new model exposed in old tests.** A large job's last tasks waited for ever on a home in the express
lane, which forty busy clients kept full: such a home's tasks are now stolen at once. And a worker ten times too slow
began a queued task just as the others finished, so nothing is queued ahead on one that is under a third of the usual
speed. It still gets one task of each stage, and a short stage waits for that.

**Tried, and not kept.** None gained more than the noise of about 0.3 s on the mean loss:

- Giving a lost home's buckets to the four or eight fastest workers at once, to prefetch: 0.1 s.
- Letting a silent worker's tasks queue ahead, instead of waiting for a free slot: 0.0 s.
- Running the few tasks without a home first: the calm run was 1.1 s slower, since they no longer evened out the end.
- Not queueing ahead on any slow core near a stage's end: 1.2 s gained in the scan, and 0.6 lost in the later stages.

**Early homes against bundles only**, on Long before these changes: the same when calm (135.0 and 135.5 s), since a core
that fetches does not compute either way. A loss cost 1.8 s against 2.5, and at worst 7.2 against 9.0.

**What remains.** The worst moments are the last 10 s of the join and of the window stage, and all of the sample and the
summaries. A loss there costs 4 to 7 s on Long, nearly all of it idle: 3 s to notice the silence, 2.5 to 4.5 s to redo
the victim's scans, 1 to 3 s for its joins, and then the readers. Only a shorter silence or smaller tasks would cut
that. When calm, 8 to 11% of a shuffle's bytes move twice because their tasks were stolen, and slots are empty for about
15 s of Long's 195, which includes the waits for input.
