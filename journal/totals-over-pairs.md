# A total over a many-to-many join does not make the pairs

**The problem.** `SELECT count(*), sum(e.v * s.v) FROM e JOIN s USING (k)` has one row, but made every pair. If one key has 30% of each side, four times the rows cost 16 times the CPU.
The grid spread that work evenly, and so only hid it.

**The rewrite** is Yan and Larson's *eager aggregation*. One side is first reduced to a row for each key, with its count and its totals. One side is enough, since each row of the other then has one partner.

## When

| Option | Why not |
|---|---|
| Always | A star's every query would group its dimension for nothing, and multiply each fact by 1 |
| By the files' statistics | They have only ranges. A hot key among many others looks unique, and JSON has none |
| A partial aggregate that stops when it merges too little | Each row would still carry a count and wide sums through the shuffle |
| **Plan the join as usual, and look at its samples** | Chosen. It reads the inputs twice, but only where it has seen 32 pairs for each row, and 20 million in all |

A join's own tasks have not run when the aggregate above it is planned, so they can simply be dropped. Other queries keep their plans. A broadcast join has samples only of its small side, and takes it that the other's rows
meet those keys as often as the small side has them.

## Keeping it exact

- A key's own sum may overflow while the total fits, or have no partner at all. So all sums have 256 bits until the end.
- `a.x * b.y` must fail if any pair's product overflows, even if the products cancel out. A product is greatest with the least or the greatest `b.y` of the key, and both are real pairs. So the query's own product is still computed for those two.
- What may fail is not computed before the join, where it would see rows without a partner.
- A product of floats is not taken apart, since infinity times a sum is not the sum of the products.

## Figures

The query above on two workers of a busy machine, in one run each. `s` has a tenth of the rows of `e`.

| Rows of `e` | Pairs | CPU s |
|---|---|---|
| 100,000 | 90 million | 0.1 |
| 400,000 | 1.5 billion | 0.1 |
| 4 million | 145 billion | 0.6 |

**Its limit.** A side of a few thousand narrow rows may have no two samples, and then its repeats are not seen. The first tests, of 6,000 rows, showed that.

## Not built

**Aggregating before a join that only adds wide texts.** By hand it took TPC-DS 4, 11 and 74 from 11.4, 6.3 and 3.9 s of CPU to 6.6, 4.3 and 3.0, and TPC-H 10 from 7.7 to 5.8. That is 4% and 2% of those suites. In all four the
table with the texts is not the last to be joined, so the joins must be reordered first, and in query 4 the summed value has a division, which counts as something that may fail.

Also left with their pairs: a join with a further condition, a full join, a value such as `a.x + b.y`, and a many-to-many join that is not the last below the aggregate.
