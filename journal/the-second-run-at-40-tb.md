# The second run at 40 TB

*Full* is the nightly job over 40 TB on 600 workers, and *Half* is 20 TB on 300. [The first run](the-first-run-at-40-tb.md) failed.

## The question, written before the run

Does 8f8b7ed8 commit the right answer for Full, with a worker lost every two minutes, and where does its time go? The only run at this size collapsed, through
loops that grow with the square of the workers. No run on 32 cores answers it. The smallest cluster has 600 workers, 320 stores, a head and a spare.

**We could not have the machines.** No more than 500 were to be had, so Full stays unrun, and that question stays open.

## Another question, again written first

A customer can meet the same refusal: spot capacity is short, and only a part of the fleet is granted. Does the night still land? With the input on 320 stores,
178 workers is what remains. Each then has 1.1 billion scans, 3.4 times Full's depth, and its two shuffles come to 19 GB on a disk of 24. Half of the night
peaked at 16 GB with under a third of those rows, so this may not fit.

Depth can be tried without width: 8 workers, 15 stores and 9 billion scans, for one calm trial. One machine lacks the 320 GB of input and 190 GB of workers' disks.

## A third question, written once that trial had passed its join

It fits on eight workers, with their disks four fifths full. Does the whole 40 TB then commit the right answer on 178? No build has ever given one at this size. Eight workers
cannot show uneven disks among many, 400,000 files, or a hub of 60 billion rows, and a redesign for small disks should know of those first. The stores alone are 320 machines, and the
disks allow no fewer workers. One trial, with three silent losses during the scan. A later loss is left out: one machine has [already shown](limits-of-scale.md) that it would redo the scan.

## The answer: it is right, and takes twice as long as it should

**40 TB committed the right answer, for the first time: 31.1 minutes on 178 workers.** Every hub's totals and ranks fit the generator's counts, and two whole hubs equal DuckDB's rows.
No output of a living worker was redone, and the coordinator never stood down. These are of 8f8b7ed8 on 2027-01-10, **one run of each**, on shared cores and a tunnelled network.

| Stage | 8 workers, s | 178 workers, s | Idle | Computing, CPU s | Machines' CPU s | Written, TB | Sent, TB |
|---|---|---|---|---|---|---|---|
| Scan | 627 | 923 | 2% | 77,137 | 133,148 | 1.77 | 1.76 |
| Join | 107 | 186 | 6% | 22,322 | 29,378 | 1.61 | 0.17 |
| Summaries | 102 | **566** | **53%** | 2,785 | 40,373 | 0 | 1.62 |
| Window | 112 | 164 | 11% | 14,898 | 23,893 | 0.17 | 0.26 |
| The rest | 18 | 30 | | 1,372 | 3,791 | 0.01 | 0.19 |
| **All** | **965** | **1,869** | 19% | 118,513 | 230,583 | 3.56 | 3.99 |

- **Without room to prefetch, a wide shuffle crawls.** The summaries compute for 16 s a worker, and took 566. The join's output had no homes, so each of 33,000 readers asked for its 1.5 KB of each of 33,000 outputs.
  The workers read 7.2 TB from their disks to send 1.6. In Half, which had room, that stage took 9 s. Eight workers showed only a hint of this.
- **From 1,089 s on, a loss would have been dear.** The workers then evicted 31,209 of the scan's 37,744 outputs, which every join task needs. No loss was tried there. [One machine shows](limits-of-scale.md) what follows.
- **Copies crowd out the lineage.** At the scan's end the median disk held 20 GB, for 10 GB of shuffle, since each byte is also at its home. The fullest had 25.
- **The scan is half of the job, and is bound by the core.** Its tasks took 386 ns a scan, against 301 on the small cluster. Other guests took 17% of the cores. Slower cores and the real run's 32,768 buckets may both count, and we did not tell them apart.
- The three losses cost the cluster 3.6 s of work. The summaries' tiny outputs were still copied one by one: the job has 37,067 copies. The time left was up to 55% off.

The large run took 443 core-hours: 160 before its job began, and 8.5 for each minute of it. The small one took 15. A first small one took 14, and was lost unread, since we left its cluster idle for too long.
