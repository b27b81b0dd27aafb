# Saving to a store

**The problem.** [Copies on workers](copying-amid-churn.md) die as fast as the originals. With one worker of 12 lost every 2.5 s the nightly job took 3.6
times its calm time, and with three times that rate no job ended. And a job whose largest shuffle did not fit the disks could not run.

**What was built.** With `--overflow` the store is one more holder. A worker uploads its file in parts of 4 MiB, under a name that has the digest.
Readers go there only if no worker that stays has the output. They read the index and then ranges, and check each block as they do a peer's.

## When to save

Cells are wall time over a calm run's. *By rate* saves every stage in use once losses come faster than one repair, and is what ships. The hidden
`--copy-outputs` gives the extremes. "-" is no end at 5 times.

In the simulator, by `simulate churn chain+overflow`, the worst of three seeds. The real size has one seed, or two for the storm (`simulate storm real+overflow 100 2`).

| Job | Losses | Nothing | Peers alone, by rate | **Store, by rate** | Store, everything |
|---|---|---|---|---|---|
| Chain, 12 workers | None | 0.97 | 1.00 | 1.00 | 1.09 |
| | 30% at once | 1.30 | 1.28 | 1.28 | 1.13 |
| | Every 20 s | 2.08 | | 1.28 | 1.24 |
| | Every 10 s | - | | 1.34 | 1.30 |
| | Every 5 s | - | | 1.71 | 1.49 |
| | Every 3 s | - | - (3.32 and 2.92 in two seeds) | 1.90 | 1.83 |
| | Every 2 s | - | - | 2.19 | 2.21 |
| | Every second | - | - | 2.48 | 2.66 |
| Nightly, 600 workers | None | 0.99 | 1.00 | 1.00 | 1.06 |
| | 30% at once | 1.27 | 1.28 | 1.28 | 1.47 |
| | The whole fleet once an hour | | 1.34, 1.42 | 1.21, 1.19 | |

With real processes: 12 workers on slow links, on a machine with a load of 50 to 160. One run each, or three seeds.

| Losses | Job | Nothing | Peers alone, by rate | **Store, by rate** | Store, everything |
|---|---|---|---|---|---|
| None | Nightly, in seconds | | | 26.5 | 31.0 |
| | Chain, in seconds | | | 34.8 | 36.5 |
| A third at once, in seconds | Nightly | 39.9 | | 39.6 | 35.1 |
| | Chain | 38.9 | | 39.9 | 39.0 |
| Every 2.5 s, silently | Nightly | - | 3.81 | 1.90, 1.60, 1.73 | 1.46 |
| | Chain | - | 2.70 | 1.65, 1.95, 1.48 | 1.48 |

**Saving everything is closer than it was with peers**, where it cost a calm job 26 to 63%. An upload uses one end of one link, mostly in the direction
that is idle. On small clusters it even wins under most losses, since it does not wait for the first three. It is not the default because a calm job
pays 5 to 17% and the store's fees for all that it shuffles, and because it loses the wave at the real size.

**That loss was a surprise.** A reader asks a worker once for thousands of segments, but must ask the store for each. At 2 ms a segment, which is a
model and was not measured on S3, a wave's 10,800 outputs cost every reader 21 s. Redoing them once is cheaper. So the store cannot bring the silent wave from 28% to the 25%
that was aimed at. A calm job has saved nothing by then in any case.

**Where the wave's 28% go.** It strikes after 470 s of 588, and costs 165 s. Of those, 135 s are the slots' time for the 20,907 outputs that are redone, which is 23% and near
the 30% of 80% that was lost. Then 21 s pass in which the summaries wait for 600 GB that lost homes had prefetched, and 8 s in which slots are empty or missing. To give those buckets new
homes during the join would hide only part of the 21 s, since a transfer takes 72% of a core. We estimated 26% for that.

A rough trial did far worse. Each replacement took over the buckets of one lost home, once it had finished four tasks. Three seeds took 952, 911 and 771 s, against 751, 750 and 745 s without.
The join alone ended 12 to 13 s later, which is over half of what could be gained. The summaries then took 49 to 226 s and not 37. We did not find out why, and dropped it.

The nightly job at three turnovers needed [a rule of its own](hedging-a-long-task.md).

## Small disks

The chain on disks of 5 MiB, which together hold 60% of the least that it needs:

| Room that is kept free | Wall / calm | Attempts that met a full disk |
|---|---|---|
| A third of the disk, as without a store | 2.05 | 124 |
| Also three outputs for each slot | 1.27, 1.19 | 38, 23 |

A slot writes on while its last output is being uploaded, and a third of such a disk is one or two outputs. With 30 MiB nothing is saved.

## A store must not make things worse

The simulator has a store that stops answering, and one that takes 15 s for each save. It plays them under jobs that end without a store. Three rules failed there.

1. **A save under way spared the copy to a peer.** With a store that hangs, nothing was then copied, and no job ended. Now a save counts only until it is overdue,
   and only if another has lately ended in time. That costs some needless copies: 6% of the bytes became 11 to 16% at the real size, and 1.14 became 1.15 to 1.19.
2. **A full disk waited for its saves.** With a slow store, every disk stayed full for the grace, and that failed the job. A save that is 30 s overdue now counts as failed.
3. **A full disk shed nothing that could be saved.** Between the pauses after failures it never did, and a task "filled every disk". A worker whose last save failed now evicts as
   if there were no store.

With real processes, a store that hung on reads cost a small job 183 s, since reader after reader waited its 20 s. A worker now remembers that for as long, and it costs 21 s.

**A store that answers each read after 17 s** was waited for at every read, and a small job had not ended after 300 s. The rule against that asked for two holdups of one task, on
different workers, and most tasks got their input before the second. Now a worker names the store among its overdue sources while no request is answered. That time adds up for each worker, and
runs down while the store answers. From 20 s, and the time that redoing takes, its readers' input is redone. A simulated chain on two workers takes:

| Each read is slower by | 0 s | 2 s | 4 s | 10 s | 19 s | No answer |
|---|---|---|---|---|---|---|
| Before | 510 | 544 | 586 | 712 | 901 | 608 |
| Now | 510 | 539 | 612 | 625 | 630 | 607 |

At 4 s, waiting would have been better. That is the price of not knowing how many reads are to come.

**An output that the store had lost three times was never saved again.** So a job on disks of half the least failed at 166 s, though the store had recovered at 120 s. The limit
cannot just go: with a folder that the machines do not share, a job that fits would save, evict and redo for ever. To forget losses after a time has the same flaw, and to double that time
still fails a job on old evidence. So the limit is lifted where full disks would fail a job, and the job fails only at a further third loss, with an error that names the store.
The longest pause after a failed save was 64 s, which outlasted the grace in the same way. It is now 8 s.

Of 40,000 random seeds with a store, one broke a promise (4000012183). Its store was down for good, and a sound worker among unreachable ones was called `partitioned`, which is a known issue.

## Options not taken

- **Restore a saved output to a worker, and leave readers alone.** That is less code, but a shuffle must then still fit the disks.
- **A name without the digest.** A late upload of another version could replace a file between a reader's requests. It would then have one version's index and the
  other's blocks, each with a sound checksum.
- **Multipart uploads.** Those of a killed worker stay, cost money, and show in no listing.
- **Refusing scripts the URL.** Slots' processes start before their worker knows it. The reserved name `_reweave_overflow` needs no setting, and guards other clusters too.
- **Deleting in the job's driver.** That misses late uploads, and an outage would hold up the job's archiving. One sweep does it all, by what a listing shows.

## Wrong guesses

- **That only an output with one copy needs saving.** One that got a peer's copy first was never saved. A test that waited for all saves hung now and then.
- **That a failing seed showed a flaw of the simulated store.** It was an older bug. A worker told a successor of an unlogged result whose output it had dropped, while it held
  another version of a task that does not repeat. Every reader then had the wrong digest, and the job failed. A drop now forgets that result too.
