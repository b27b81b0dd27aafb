# Copying more amid churn

**The problem.** Past a certain rate of losses no job ended. A task needs all its producers at once, and a loss takes some seconds to
notice and mend. So it is the time between losses that counts, and not their share of the fleet. At 31a55ce, 12 workers with a
silent loss every 5 s took 3.5 times the calm time, and with one every 2.5 s did not end. Copies were capped at a tenth of the bytes.

**The rule.** The scheduler measures the time between the losses of the last two minutes, if they are three or more, and compares it with what a repair takes: 2 s, and one task of
each stage in the chain. Under five repairs it copies [checkpoints](small-disks.md). Under one it copies every stage in use.
After each loss, what has only one copy left is copied again. The two factors were chosen by the simulator's runs below, and not finely.

**In the simulator**, by `simulate churn`. Cells are the worst seed's wall time over the calm run, and "-" is no end at 5 times.

| Losses | Chain, 12 workers: no copies | **By rate** | Everything | Nightly, 150 workers: no copies | **By rate** | Everything |
|---|---|---|---|---|---|---|
| None | 0.97 | 1.00 | 1.26 | 0.99 | 1.00 | 1.32 |
| 30% at once | 1.30 | 1.28 | 1.75 | 1.28 | 1.29 | 1.54 |
| Every 30 s | | | | 1.07 | 1.07 | 1.36 |
| Every 20 s | 2.07 | 1.28 | 1.39 | | | |
| Every 15 s | | | | 1.16 | 1.13 | 1.38 |
| Every 10 s | - | 1.36 | 1.65 | 1.44 | 1.22 | 1.51 |
| Every 5 s | - | 2.02 | 1.75 | - | 1.55 | 1.58 |
| Every 3 s | - | 2.87 | 3.18 | - | 1.78 | 1.86 |
| Every 2 s | - | - | - | | | |

The rule is near the better of the two extremes, or beats both. It waits for three losses, which the chain pays for at 5 s.

**The first rule was too eager.** It took only the last three losses, and factors of ten and two. With evenly spaced losses that looked
tolerable: 1.39 against lineage's 1.16 at 15 s. But random losses come in clusters. At the real size with 120 an hour, it took 1.12 to 1.18 times
the calm time, and failed the test that allows 1.1. The present rule takes 1.04 to 1.07 there. With the whole fleet lost once an hour
(`simulate storm real 100 2`), the first rule took 1.36 and 1.35, and this one 1.35 and 1.41. The aim was 1.3, but copying everything costs 1.32 there by itself.

**With real processes**: 12 workers on slow links, one run each, over a calm 30 s, on a machine with a load of 60 to 150. The
hidden `--copy-outputs` gives the extremes.

| Losses | Job | No copies | Before: a tenth | **By rate** | Everything |
|---|---|---|---|---|---|
| None | Nightly | | | | 1.36 |
| None | Chain | | | | 1.63 |
| Every 5 s | Nightly | 3.45 | 3.60 | 2.42 | 2.20 |
| Every 5 s | Chain | 2.13 | 3.48 | 1.77 | 1.74 |
| Every 2.5 s | Nightly | | No end | No end at 6 | |
| Every 2.5 s | Chain | | No end | 2.74 | |

"By rate" is the first rule here, and at 5 s it lacks the two changes that follow. [The benchmarks](../docs/benchmarks.md#spot-fleets) have later runs.

**Copies were not the whole cause.** With them, the chain still had not ended at 4 times with a loss every 2.5 s. Its events showed 9 s in which
nothing was redone. Silent workers are remembered for the 45 s of the grace, so the dead came to outnumber the living, and the
coordinator took that for a fault of its own network. Those already given up no longer count there. That changed nothing in the
simulator's chain, where the next change did.

**A wrong guess: that the latest checkpoint is enough.** Two losses within one copy's time take both copies of a few outputs. By then
the older stages have lost most of their workers, and the job began again. Keeping three checkpoints whole, copying them first, and not letting a
copy from a silent worker hold its receiver's place, together took the simulated chain at 3 s from no end to 4.80, 2.37 and 2.53.

**Built later: [saving to a store](saving-to-a-store.md).** A copy on a worker dies as fast as the original. With a loss every 2.5 s, the nightly job copied
927 MiB for 160 MiB of shuffles, on the links that it needed for its work. Only a place that outlives the workers ends that.

## Without a store

We tried five more rules, to make the simulated chain end without a store. Each cell is how many of six seeds ended within 15 times the calm time.

| Rule | A loss every 2 s | Every 3 s |
|---|---|---|
| **As it is** | 0 | 4 |
| Three copies of each output | 0 | 4 |
| Three copies, of small stages only | 0 | 3 |
| Every checkpoint is kept whole, and not the last three | 0 | 3 |
| Stages that one loss would have read again are copied too | 0 | 5 |
| Scans are not copied | 0 | 6 |

None helps at 2 s, and none was kept. The last is a lead, but this job's scans are cheap to redo, and the nightly job's are not.

We also weighed a default for `--overflow` under `--state`, and did not build it. Workers need not reach that folder. Where they do, whole shuffles would go to the disk of
the job log, and a full `--state` stops every job, where churn holds up only those that it strikes.

## One large task

At half a turnover, one seed of six took 3.05 times the calm nightly job. One of its 47 scans takes 15 s, and the usual one 3 s. Slow runs showed two things.

1. **A repair was judged by the mean task**, which gave 5.3 s, beside a loss every 4.6 s. Lost workers that had no work do not count, so the rule was often off. In one run no
   output of the join was copied for 56 s. A repair waited for the large scan, three more workers went meanwhile, and their outputs had to be redone in turn.
2. **The large scan itself loses its worker**, twice in one run, whose first stages took 51 s and not 16.

**The rule** for the first adds the excess of the job's largest task to a repair. It goes by the task's size, so a sick worker does not raise it. It counts in full where workers live for
two minutes or less, and in proportion beyond, since few losses of a large fleet reach that task. A job of even tasks is as it was.

The simulator replayed a calm run's events, with links of 20 Mbit/s. Cells are the mean of 200 seeds, over the calm run:

| A loss every | 4.6 s | 7 s | 14 s |
|---|---|---|---|
| Before | 1.72 | 2.47 | 1.51 |
| A lost attempt of a large task is replaced first, and not last | 1.74 | 2.46 | 1.54 |
| Only outputs that took longer than the time between losses are copied | 1.66 | 1.93 | 1.52 |
| Repairs are judged by each stage's longest attempt | 1.56 | 1.55 | 1.53 |
| **By the largest task's size** | 1.56 | 1.56 | 1.51 |

That fewer losses took longer is the sign of the flaw. The second row was our first guess, since one such attempt had waited 6.5 s for a slot.

**It has a price**, where copying now begins and lineage would have done. These jobs also have one large scan, and 30 seeds each. Cells are before, and after:

| A loss every | 5 s | 6 s | 7 s | 8 s | 10 s | 12 s |
|---|---|---|---|---|---|---|
| Nightly, 30 million scans | 2.79, 2.23 | 5.07, 1.96 | 2.98, 1.65 | 1.47, 1.62 | 1.43, 1.56 | 1.32, 1.41 |
| Nightly, 10 million | 1.89, 1.69 | 1.79, 1.68 | 1.57, 1.58 | 1.42, 1.59 | 1.53, 1.60 | 1.22, 1.25 |
| A chain of two joins | 1.50, 1.38 | 1.40, 1.38 | 1.29, 1.34 | 1.32, 1.32 | 1.16, 1.26 | 1.15, 1.23 |

At the real size, two seeds with 100 losses took 1.35 and 1.37 before, and 1.35 and 1.42 after. With a store they took 1.17 to 1.19 either way.

**With real processes**, side by side at a load of 60 to 150, in seconds until the last stage. A calm run takes 27.5, so the target is 69.

| A loss every | Runs of each | Before: mean (standard error), worst, runs over 69 | After |
|---|---|---|---|
| 4.6 s | 24 | 57.0 (3.4), 113, 5 | 55.5 (2.4), 89, 4 |
| 6 s | 40 | 57.7 (2.6), 106, 6 | 51.9 (1.2), 69, 0 |
| 7 s | 24 | 56.7 (3.7), 108, 3 | 52.1 (2.6), 102, 1 |

The rows with `--overflow` stayed within their targets, in three seeds at a load of 26 to 39: up to 2.75 at one turnover, and 3.18 at three.

**So half a turnover still misses in about one run of six**, and not in a fixed seed. In all four such runs the first stages took 32 to 40 s, which points to the second cause. [Hedging](hedging-a-long-task.md) is
the mend for that, but it waits for ten losses and needs a store. We did not try it sooner, since it costs slots whenever a few workers go.
