# Shuffles on a lean fleet

**The problem.** [The second run at 40 TB](the-second-run-at-40-tb.md) had disks of 1.25 times its two large shuffles. It showed two cliffs, which [smaller runs](limits-of-scale.md) then repeated.

- A worker kept a third of its room free by evicting the scan's outputs. Every join task reads all of those, so from then on one loss redid most of the scan.
- A home prefetched all of its range or none. With none, each of 33,000 tasks read 1.5 KB from each of 33,000 outputs, and a stage that computes for 16 s took 566.

The two have one cause. A cache, the home's copy, and a margin, the free third, each had a better claim to the disk than the lineage had.

## The simulator first

`simulate lean 178` has that run's costs, speeds and disks. A read that misses the page cache costs its source 220 µs, which is the real stage's time over its reads. **That figure is fitted**,
so the model's crawl is no prediction, only a yardstick for new rules. Under the old rules it takes 2,072 s, where the real run took 1,869. Its summaries take 484 s and its window 428, where the real ones took 566 and 164.
So it puts the crawl partly in the wrong stage. It also charges each read as CPU, though about two thirds of a real one was waiting.

`simulate disks` has the nightly job over 20 GB on 24 workers, and a job of five large shuffles, while a worker is replaced every quarter of a calm run.

## What could be kept, and where

With S for one large shuffle, the night's disks hold 2.5 S.

| Design | Disk | One loss redoes | Verdict |
|---|---|---|---|
| Evict what has been read: the old rule | 2 S | The whole scan | The cliff |
| A home's copy replaces the producer's | 2 S | The whole scan, since a home has a part of every output | Not built. It is the cliff, even on ample disks |
| A second copy of what the readers wrote, and then evict their input | 3 S while it is copied | Nothing | Does not fit. It is kept for small stages, as checkpoints |
| Parity of what the readers wrote, one part in eight | 2.1 S, however long the job | Eight outputs are read for each lost one | **Not built.** It sends every shuffle twice, about 50 s each at 40 TB, and needs a second way to recover |
| Save the excess to the store | Any | Its own work | Built. It is the only way below 2 S, but Lean has no store |
| **Each byte once, at its producer, and homes take only what is spare** | 2 S | Its own work | **Chosen**, with the store behind it |

Parity alone would serve a long chain of large shuffles with no store and disks for only two of them. That case still evicts, and under steady losses does not end.

## What was built

**Room is made in order** ([`disks.rs`](../crates/scheduler/src/disks.rs)). Outputs go that no single loss can need. A stage now counts as safe only when each of its outputs really has a second place, where before
it was enough that it was about to be copied. Next, outputs move to a peer, or to the store. Only a cluster that is short of room as a whole evicts the rest.

**Moves** are needed because disks fill unevenly. The fastest of the 178 did 1.26 times the median's work, which is 25 GB. A loss spreads its reruns over the full disks, while its replacement's is empty. To give a full
worker no more tasks would idle the fastest cores. In the model 3% of the shuffled bytes move.

**Waves** ([`waves.rs`](../crates/scheduler/src/waves.rs)). A home may hold two thirds of its spare room, and fetches more when its tasks have used half of that. Tasks that read thousands of outputs now start in the order of their
buckets. They used to start by size, in powers of two, which cut the real window's 33,000 tasks into 8,000 runs of neighbours.

| Wall time over the calm run on ample disks, and times scanned. The worst of five seeds, amid losses | Old | New |
|---|---|---|
| Nightly, ample disks | 1.32, 1.16 | 1.32, 1.16 |
| Disks of 2 times the shuffles | 1.34, 1.26 | 1.36, 1.16 |
| 1.3 | **No end** | 1.62, 1.19 |
| 1.3, with a store | 1.34, 1.18 | **1.61**, 1.18 |
| 0.8, with a store | 1.30, 1.08 | **1.48**, 1.10 |
| Five shuffles, ample disks | 1.14, 1.16 | 1.14, 1.16 |
| Disks of 1.3 times all five | 1.44, **2.00** | 1.17, 1.15 |
| 1.3 times the largest two | No end | **No end** |
| The same, with a store | 1.70, 1.75 | 1.42, 1.08 |
| 0.8 of those two, with a store | 1.40, 1.10 | 1.29, 1.06 |

**It has a price.** With a store, the nightly job is slower than it was in the model. It moves more, and a home that lacks its later waves must wait for a lost worker's reruns. Which counts more was not traced.
The model's store is quick and costs nothing, which flatters the old rule.

On real processes (24 workers on four busy cores, disks of 75 MiB, one run), the job amid losses took 30.8 s and scanned 1.06 times, where ample disks took 29.0 and 1.08. It had taken 63 s or never ended, and scanned 2.8 to 4.9 times.

**Reading ahead is off for outputs.** The test machines read up to 8 MB ahead. On one of them, 178 readers each took two waves of 30 KB from 20 files. The disk read 1.49 times that by default, and 1.07 times with
`POSIX_FADV_RANDOM`. A read took about 230 µs either way, of which 90 were CPU, which bears out the model's fitted figure.

## Each change in turn, on the model of 40 TB

The model still has the summaries' pass over the rows.

| | Calm, s | With three late losses | Outputs redone |
|---|---|---|---|
| The old rules | 2,072 | 3,443 | 31,331 |
| The lineage stays, with moves and waves | 1,713 | Not run | |
| A thief keeps the wide tasks that it steals, and a crowded disk makes no selective copies | 1,646 | 1,712 | 1,488 |
| A small first wave, and a move leaves its receiver's prefetches room | 1,654 | 1,704 | 1,501 |

The last gains no time here. It halves the window's empty slots, which count where the link is the limit, and no disk filled.

## What failed

- **Two prefetches each took two thirds of the room**: the window's waves, and the early prefetch of its output. Disks filled, and a full disk gives up its whole range. A wave now also fits what is really free.
- **An early prefetch sized by the room that will be there** when its stage ends, and not by what is free now. The next stage starts warm, but four disks filled, and the model took 1,668 s against 1,646.
- **A reserve of a twelfth** in place of an eighth moved 95 GB in place of 130, and took 1,652 s against 1,646. Smaller waves ate the gain.
- **Half of the spare room** for a home, in place of two thirds. Disks of twice the shuffles then needed waves, and losses cost 1.56 where they now cost 1.36.
- **Evicting whenever a disk was nearly full and no peer could take its outputs just then.** The worst seed scanned 1.3 times. Such a disk now fills, and its worker waits, while others have room.
- **Evicting all that was spare.** A lean disk is always crowded, so the window's tiny summaries went before the planner came back for them. The old rule stopped sooner only by luck. Stages of under a hundredth of the job now stay.
- **Moving outputs when nothing could fit** took a calm job from 1.03 to 1.28. A forecast now tells that case apart.
- **A model of 30 workers** with each read six times as dear. The scheduler's own estimate of a read was then 26 times too low, so it stole tasks one by one. That was the model's fault, so the figures above are of all 178.

Of 5,000 random runs on small disks with a store, 56 broke a promise under the old rules, and one does now (`lean::random(4599)`). That one gives a speculative attempt to a task that had run for 5 s on a sound worker. Its cause was not traced.

A scan that the planner comes back to can still be evicted, but more rarely. Its test, which tries ten times, used to meet that in every run. It now missed it in two runs of four, so a pass of it no longer counts as a mend.
