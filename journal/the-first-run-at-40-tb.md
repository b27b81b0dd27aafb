# The first run at 40 TB, on 600 machines

## The question, written before the run

Does 31a55ce finish the real job within its target of 30 minutes while a worker is lost every two minutes, and what limits it there?

One machine cannot say. Its 600 processes share 32 cores, a page cache and a loopback, and its disk holds a thousandth of the input.
Long (3.2 TB on 150) has a quarter of the peers and a third of the depth, and the last two steps in size each showed a cliff that
no smaller run had foretold.

The smallest cluster that answers it has 600 one-core workers and 320 stores, since a machine's disk holds about 20 GB of the 6.2 TB.
The stores can have one core each, if a control shows that to be enough. The control, *Narrow*, gives 8 workers the same 67 GB each.
What Full costs beyond Narrow is the price of width.

## The answer: no

Measured on 2027-01-08, **one run of each**, with `benchmarks/cluster/node.py --seed 7` on shared cloud cores and a tunnelled network.
Narrow (2.5 billion scans, 4 stores) took 387 s and passed its checks, with its one-core stores 35% busy. **Full was stopped after 27.5 minutes, 6% into
its window stage**, so it has no answer to check. By then one store's machine had been reclaimed, but no task had yet failed for that.

| Stage | Narrow, scaled to Full's depth, s | Full, s | Workers idle | Written, TB | Sent, TB | Reruns of lost output |
|---|---|---|---|---|---|---|
| Scan | 265 | 452 | 12% | 2.2 | 2.2 | 124 |
| Join | 88 | **728** | 25% | 2.4 | **5.7** | **11,872** |
| Summaries | 9 | **357** | 46% | 0 | **1.4** | 2,903 |
| Window | 44 | 6% in 84 | about 60% | | | |

14 workers were lost on purpose, and one really. Beyond that, up to ten machines at a time had links that stalled for seconds, as some
always will among hundreds. **The engine's reaction did far more harm than the faults.** Two of the three failures that Reweave is meant to prevent occurred:

- **Cascading recomputation.** Of 14,910 reruns, 13,592 were of outputs computed by 159 workers that were alive. 396 workers were excluded at some time.
- **Storms.** Workers reported a source 64,994 times. The coordinator called a worker stalled 1,661 times, and stood down six times.
- Skew was no trouble: the hot parcel and the hubs were split as planned.

[The causes](why-the-first-run-collapsed.md) have a page of their own. They were found in the run's record: its events, the coordinator's log, and each
machine's counters every 5 s. At 13 MB, that is not in the repository.

## What a run costs, and what the harness lacks

Full took 800 core-hours: 10 minutes to start, 13 to generate, and then 15 core-hours for each minute of the job. Narrow took 4.
The fullest stores that we looked at had 3 GB of disk left.

- Four of those 13 minutes went to two stores. Once others are full, 600 workers ask the last ones for claims without end, and starve their generators.
- One store of 320 was reclaimed within 35 minutes. A refilled one would have other ETags, so a job cannot outlive that.
- `answers.py` never ends, since the generator now writes an empty parcel file for every shard.
- `--timeout` is fixed at the start, and the events are lost if the coordinator is standing by at that moment.

[The harness has been mended since.](a-harness-that-wastes-nothing.md)
