# Homes against bundles: prefetching a shuffle

**The problem.** Every task fetched its own input from every worker. On Long (3.2 TB, 150 workers) that showed in three
ways. Requests grew with tasks times workers. A hot window's rows moved twice, once to be summarized and once to be
ranked, so 1.48 bytes were sent for each that was written. And while one lost output was redone, no reader could start.

## What both designs share

- **Staged input belongs to the worker.** The scheduler orders a *prefetch* of some buckets, and any attempt on that worker
  takes what it can from it. An attempt fetches the rest itself, so nothing depends on a prefetch.
- **Each block names its bucket**, in two or three bytes. The wire protocol hardly changed: one request asks for a wide
  range of buckets, and the reader sorts the blocks as they come. Spills go bucket by bucket. At 40 TB a task would
  otherwise read 56,000 pieces of 1.3 KB from a disk whose cache is cold.
- **A task reads by bucket and then by producer**, where it read by producer. That order is the same however the buckets
  were divided between prefetches, so tasks still repeat byte for byte.
- **The rule of recovery is unchanged.** Counting what homes hold would spare few reruns, since the lost worker's own
  tasks need all its outputs. The scheduler presumes that a loss blocks an attempt until its worker says that it is
  ready. The other way round, a wrong belief could fill every slot with blocked attempts and leave none for the rerun.

## The two designs

**Bundles.** Nothing moves until the readers are planned. A worker then claims up to eight neighbouring tasks, and claims
the next bundle while it computes the last. **Homes.** Once a fifth of the producers have finished, each worker is given a
range of buckets, and fetches it while the rest run. Tasks that have no home are still handed out in bundles. Both are in
59bfcf1, where `REWEAVE_BUNDLES_ONLY` chooses the first.

Wall seconds, on one set of machines, in turns. [Every run](#every-run-of-long) is below.

| | Homes | Bundles | Before |
|---|---|---|---|
| A fifth of Long, calm (3b6f7b2) | 121.3 | 118.2 | 130.0 |
| Long, calm (d44b3d0; homes ran first, on fresh machines) | 200.7 | 189.7 | 208.5 |
| Long, calm (59bfcf1) | 163.9 | 156.2 | 190.3 |
| Sent over written | 1.13 | 1.06 | 1.48 |
| Long, 6 silent losses (59bfcf1) | 174.0 | 179.7 | |
| The cost of a loss, mean and worst | 1.2 and 5.3 | 3.8 and 10.5 | |

**Bundles are 3 to 5% faster when calm, and homes were kept.** A loss costs a third as much with homes, and only they
meet the limits of 2 s and 6 s. Six losses of one seed are few, but [the simulator](the-ends-of-stages.md) orders the two
the same way. At one loss in two minutes the designs about tie on Long. We expect homes to gain at 40 TB, where they
fetch outputs that are still in the page cache and bundles would not, but that is not measured.

## Wrong guesses

- **That overlapping the transfer would hide it.** A worker has one core, and on these machines a shuffled byte costs 5 to
  12 ns of it. The scan grows by what the join saves. What prefetching removes is waiting and second fetches.
- **That equal homes would do**, with about 8% of the tasks stolen. Cores differed three- to fivefold and stayed so, and
  about 15% of each shuffle moved twice. Homes are now sized by measured speed (ddd2dae).
- **That spilling to the page cache is nearly free.** It cost about 2 ns a byte, and the first homes were hardly faster than
  no prefetching at all. A large prefetch now goes round the cache. The scan, the join and the summaries then took 137
  and 138 s, against 154 s. A small prefetch, or a small worker's, still uses the cache.
- **That smaller tasks would shorten the job**, by shortening the end of each stage. With scans of 512 MiB and other tasks
  of half the size, idle time fell from 8 to 6% and CPU rose by 5%: 192.2 s on 142 workers, against 178.1 s on 150. The
  sizes stay. 59bfcf1 has the switches.

## What to know

- **A hot bucket stays at its producers.** A home gives up a bucket that reaches eight times its expected size, and inputs
  that several tasks share get no home. Otherwise one link would take 2% of all the rows.
- **A prefetch can hold a version that was replaced.** The attempt's proof of input then fails, and the scheduler has
  that worker release all that it prefetched. No other invalidation is needed.
- **Homes are not logged.** A new connection begins without any, and a successor assigns them anew. That
  [has changed](keeping-prefetched-input.md).
- **A home frees each bucket when its task has finished**, by punching a hole in the scratch file. Long's peak on a disk
  rose from 6.3 to 7.4 GB.

## What still waits

At 59bfcf1, calm Long left the workers idle for 12% of the time, nearly all at the ends of stages.
[A later page](a-real-workers-profile.md#the-last-tasks-of-a-stage) says what came of these ideas.

- The last scans take 5 to 6 s each, so the cluster empties over 8 s. Making only the last round of scans smaller would
  cost none of the CPU that smaller tasks throughout did.
- Some neighbouring pieces of a window cost three times as much for the same bytes, because the aggregate after them
  shrinks nothing there. They share two homes, and are stolen only when others have run dry. Stealing from a home as
  soon as it falls behind would start them earlier.
- One worker whose core has just become five times slower holds up the stage by 4 s with its last task. That is under
  the 5 s after which a speculative attempt is allowed.

## Every run of Long

All runs, in order, on one set of machines. *Bundles* is the design that was not kept.
*Uncached* is how large prefetches are now spilled. The middle rows are of a build between 508ab1c and 0c7e3fb.
The build that is called 59bfcf1 lacked two of that commit's ancestors: 14c3bf1, which changes `EXPLAIN`, and eb9a8bb,
which waits more readily for a silent machine. So the cost of a loss may differ at 59bfcf1 itself.

| Build | Run | Wall s | Machine CPU s | Idle | Sent / written | Reruns |
|---|---|---|---|---|---|---|
| d44b3d0 | Calm | 200.7 | 23,246 | 9% | 1.19 | 1 speculative |
| Yardstick | Calm | 208.5 | 23,346 | 12% | 1.48 | 0 |
| d44b3d0 | Bundles | 189.7 | 21,755 | 11% | 1.08 | 1 speculative |
| d44b3d0 | 5 lost. We stopped it after its window stage, to try a newer build | | | | | |
| Between | Calm | 178.1 | 20,775 | 8% | 1.17 | 0 |
| Between | Uncached. 8 machines were really lost near its end | 185.1 | | | | 887 lost |
| Between | Smaller tasks, on the other 142 | 192.2 | 21,775 | 6% | 1.18 | 1 speculative |
| Between | Bundles, on the other 142 | 184.7 | 19,886 | 12% | 1.06 | 0 |
| 59bfcf1 | **Uncached** | **163.9** | 18,445 | 12% | 1.13 | 0 |
| 59bfcf1 | Uncached, 6 lost | 174.0 | 18,985 | 14% | 1.16 | 107 lost, 6 interrupted |
| 59bfcf1 | Bundles, uncached | 156.2 | 17,543 | 13% | 1.06 | 0 |
| 59bfcf1 | Bundles, uncached, 6 lost | 179.7 | 17,931 | 23% | 1.08 | 113 lost, 3 interrupted |
| Yardstick | Calm | 190.3 | 21,619 | 10% | 1.48 | 0 |
| 59bfcf1 | Uncached, one frozen for 20 s | 160.0 | 18,313 | 10% | 1.14 | 0 |
| 59bfcf1 | Late-scans. 21 machines were really lost, 4 of them stores | | | | | |

The lineage called for every rerun. The six losses with homes cost -0.1, 0.0, 0.0 and -0.6 s in the scan, 2.7 s in the
join and 5.3 s in the summaries. The figures carry the noise of the calm run that they are measured against. Peaks at
59bfcf1 were 1,899 MB of memory and 7.9 GB of disk on a worker, and 515 MB on the coordinator.
