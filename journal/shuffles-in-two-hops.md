# Tiny shares: a shuffle in two hops

## The problem

A *share* is what one writer leaves for one reader. Deep with `partitions=10000` has 10,000 of each in its second
shuffle, and reads it twice: 200 million shares of 180 bytes. It took 2.3 times the usual run's CPU (`722aa1d`), where
1.25 is allowed. The same happens without the option when memory caps tasks: 2 TB on 512 MiB workers.

The stages' own figures showed that the cost was in two places. Finding, reading and sending shares took 1,340 s more
than usual. But *computing* took 360 s more as well, in writing and decoding blocks of 15 rows, and the whole allowance
was 337 s.

## Options

1. **Read ahead, or merge files, on the worker that holds them.** That saves system calls but leaves the 100 million
   blocks, so by the figures above it could not be enough. Not built.
2. **A format without blocks for small shares.** A share would still need its digest, its checksum and its place in
   producer order, 300 million times. It would also be a second format. Not built.
3. **Two hops.** Route to √n coarse buckets. Then a *relay* stage reads each of those, and routes it to its own √n of
   the wanted buckets. Every row moves once more, but the product is gone: no task writes to more than about 100
   buckets, and no reader has more than 100 producers.

The third needs nothing new in the worker or the scheduler. A relay is an ordinary stage, with lineage like any other.

## Results

Deep with `partitions=10000`, against the usual run on the same five machines. [The last build's runs](long-wide-and-deep.md).

| Build | Wall | Workers' CPU | Seconds after the scan |
|---|---|---|---|
| One hop (`722aa1d`), on other machines than its usual run | 2.0 × | 2.3 × | 774 |
| Two hops, with 10,000 relay tasks (`20226f5`) | 1.31, 1.55 × | 1.28, 1.37 × | 236, 227 |
| And four short tasks to a slot in place of two (`5f498f9`) | 1.33, 1.32 × | 1.34, 1.16 × | 250, 219 |
| And relay tasks of the usual size, 690 of them (`6ea0bb3`) | 1.34, 1.24, 1.35 × | 1.34, 1.13, 1.23 × | 219, 207, 246 |
| And the cuts searched as a tree (`0bad4ec`) | 1.32, 1.25, 1.41, 1.22 × | 1.26, 1.04, 1.41, 1.14 × | 221 in the first |

**The limit of 1.25 is still missed.** The relay alone is a sixth of the usual run. The tree took its computing from 138 s to
91, on other machines, but made the usual run's join cheaper too, from 196 s to 136.

- **A wrong guess:** the machines were a sixth idle in these stages, and we blamed the wait for the next order. A deeper
  queue changed nothing that we could measure, and was removed (`704d61f`).
- The relay is a part of the shuffle, so `partitions` no longer applies to it: 10,000 tasks still write, and 10,000 read.

## What to know

- **Which producers a reader needs follows from the cuts, not from the census.** We first meant to have each task report
  the buckets that it had filled. But then a rerun that differed could put rows where nobody looks, and estimates must
  never affect answers.
- **A coarse cut never divides a tie.** A row's place in a tie is drawn from its position, which the relay changes.
- The planner takes two hops when a share would be under 2 KiB, there would be 100,000 of them, and two hops would
  halve their number. The last condition came late: the small side of the join, with 23 writers, was relayed for nothing.
  So were rows that are only stored, when `partitions` was set: a shuffle never has more readers than buckets.
- **The test found another fault.** Its tables come from `range()`, whose size is not known, so a join got one bucket,
  and slicing both sides of that made 614,400 tasks. When the usual bucket of the *smaller* side turns out larger than a
  task, both sides now go through a relay to the right number of buckets: 801 tasks.
- Packing integers with constant shifts, and searching only the cuts that a batch spans, were done for the relay and help
  every shuffle. In a small benchmark on a busy machine, writing went from 108 to 92 ns a row for a relay and from 209 to
  172 for 6,000 cuts, and reading from 7.4 and 12.7 to 6.1 and 6.7.
