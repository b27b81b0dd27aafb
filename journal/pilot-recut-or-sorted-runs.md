# Cuts come from a pilot, with a recut when it misleads

**Problem.** A window's rows must be cut inside hot keys, by their order. The cuts depend on rows that do not exist
until the producing stage has run, and by then they have been written.

| Option | How | Built |
|---|---|---|
| Recut | Shuffle by hash; shuffle the oversized buckets again, by cuts from their census | 57d8e9f |
| Pilot | Run 3% of the producing stage for a sample, and write by cuts from that | 61f82fd |
| Sorted runs | Producers sort their output; readers take ranges, chosen afterwards | No |

Nightly job, Local run, alternately, on a shared 32-core Xeon. These timed runs' answers were not checked.

| | Wall s | CPU s | Shuffled | Largest window task / median |
|---|---|---|---|---|
| Pilot | 5.94, 6.84, 6.27 | 87, 98, 93 | 2.03 GB | 1.4 |
| Recut | 6.17, 7.15, 6.90 | 90, 104, 104 | 2.69 GB | 2.0 |

**Wrong guess.** We expected recut to lose by more. It rewrites 59% of the rows, for 6.6 s of CPU, but routing by hash
is cheaper than searching cuts, which gives 4.9 s of that back. On one machine the pilot wins by only 4 to 10%. The
stronger reason is the third more bytes: on real machines a byte costs CPU at both ends, and at 600 workers 80% of the
rows would be recut. Cuts also pack better, since each block covers a narrow range (983 MB against 1,094).

**Why sorted runs were not built.** By arithmetic, not measurement. They would shuffle what the pilot does and never be
misled. But a reader must fetch whole blocks at both ends of its range, from every producer. With `partitions=10000` a
reader's share of a producer is about 15 rows, so blocks of even 256 rows would send 17 times the data, unless sources
decoded and cut them. And each row would be sorted and then merged, where now it is sorted once.

**Both stay**, because they are one function from samples to cuts. A pilot of a scan sees few files, so where a file
holds one key it does mislead, and the recut mends that.

**A recut is a [relay](shuffles-in-two-hops.md) of the oversized buckets alone.** Both read the same even slices and only
route them anew. They remain two functions because a relay has one routing and gives one exchange, where a recut has a
routing for each bucket and leaves the other buckets where they are.
