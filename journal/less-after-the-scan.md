# Less to do after the scan: a DISTINCT's states, and the rows' order

**The problem.** In [the fourth run](the-fourth-run-at-40-tb.md) the window's tail took 55 of its 85 s on 600 machines. Each of the latest 5% of the scans left it as a group of its own, with six states.
And on those machines a shuffled byte costs about 26 ns of a core, so one bit a row is worth 3 ns.

Figures are of [`night_tasks`](../crates/operators/examples/night_tasks/main.rs), on a Xeon at a load of about 50 on 32 threads. The builds of a line shared [one core at once](the-join-and-the-window.md#how-to-compare-on-a-busy-machine),
and each line has two such runs, unless it shows one. [The fifth run](the-fifth-run-at-40-tb.md) has the cluster's.

| Change, by itself | Task | ns a row before | After | Bytes a row before | After |
|---|---|---|---|---|---|
| States in a table of the keys alone | A piece of the latest scans | 157 | 137 | 16.42 | **6.32** |
| The same | The merge | 161, 157 | **199, 195** | | |
| Blanking repeats | The merge | 199, 195 | **93, 94** | | |
| Reordering a block's rows | The join | 78, 77 | **85, 86** | 8.23 | **7.46** |
| The same | Two pieces, which read those rows | 94 | 93 | | |
| Wider vectors, and fewer copies | Six ordinary pieces | 42.7 | 38.4 | | |
| All of them | Twenty pieces | 49, 48 | 44, 42 | 0.88 | 0.37 |

At 26 ns a byte, that is about 35 ns less for each scan, of the 1,820 that one took on 600 machines. Half is the `DISTINCT`, whose tail should shrink besides.

## The states beside a DISTINCT

| Option | Verdict |
|---|---|
| A task with two outputs | Not needed. A row with NULL for the value counts for no `DISTINCT` that skips NULLs, so it can carry the states in the same output |
| Always a table of the keys alone | Not built. Few values would pay for a second lookup, and nearly unique keys would come out twice |
| NULL for the states of a value's row | Not built. Not every accumulator merges a NULL state. A count of 0 packs as well, as steps with a few jumps |
| **Both tables, once the keys prove [crowded](../crates/operators/src/crowding.rs)** | Kept. While batches make many new groups, their keys mark cells. It takes eight groups for each key, and is undone if later keys fall under four |

**We guessed that the merge would gain from empty states. It lost a quarter**, since it still made six states for each value, and now counted their NULLs too. But those states are merged by the keys right afterwards.
So the merge now [groups nothing](../crates/operators/src/repeats.rs): it passes every row on, with NULL for a value that it has seen.

Other shapes, on 12 million rows and two workers, with `count(*)`, a sum, a maximum and an average beside the `DISTINCT`. CPU is the tasks' seconds, as the median of three runs, or of five on shared cores where there is a star.

| Keys and values | CPU before | After | MB shuffled before | After |
|---|---|---|---|---|
| No key, and nearly unique values | 2.68 | 1.87 | 123 | 39 |
| 100 keys | 2.80 | 1.86 | 132 | 57 |
| The same, both texts | 7.45 | 5.81 | 174 | 88 |
| 20,000 keys | 2.83 | 2.36 | 153 | 92 |
| 100 keys, and a second `DISTINCT` | 3.34 | 2.09 | 132 | 57 |
| 100 keys of 50 values* | 0.19 | 0.17 | 0 | 0 |
| 100 keys of 5,000 values* | 1.38 | 1.20 | 70 | 23 |
| The same, with texts as keys* | 1.81 | 1.73 | 70 | 24 |
| Ascending keys of four values* | 5.01 | 4.31 | 283 | 283 |
| Ascending keys of ten values* | 4.55 | **4.74** | 268 | 108 |
| 3 million keys in no order* | 5.17 | 4.72 | 314 | 314 |

Ten values for each key is about where the second table stops paying in CPU. The texts of 5,000 values were 17% slower in the first three runs, which did not share cores.
A `DISTINCT` with a `FILTER`, one that sees NULLs, and one beside counts alone keep their old plans.

## The rows' order

A window or a sort does not need the order in which a bucket's rows came, unless [its ties keep theirs](../crates/planner/src/cuts.rs). So a block is [sorted](../crates/shuffle/src/reordering.rs) by the highest bits of one column,
which are then stored in unary. That saves 6.2 bits a row, since it also ends that column's rounding to whole bits. They are worth 20 ns on the cluster, and cost 8 to write and about 1 to read.

On one machine a byte costs about 1 ns, so this is only for shuffles of 2,048 buckets or more. The nightly job on 20 million scans and two workers took 10.1 s of CPU before and 9.8 after, as the median of seven, with the same answer and the same bytes.
Its window's tasks have whole hubs, whose keys are never crowded.

One pass of counting in place of two, with a scatter that checks no bounds, took the cost from 8.9 ns to 8.4. It is in moving the lanes.

## What was left

These are by calculation, and none was built.

| Idea | Bits a row | Why not |
|---|---|---|
| Rice codes for the steps of `scan_id` | 1.6 | They are worth 5 ns, and unary codes cost 3 |
| Exact ranges for the leg and the time | 1.1 | Each would need a division for every value that is read |
| Shorter headers | Under 1 | Another format, for about 2 ns |
| Half as many buckets | About 2 in each shuffle | A join's table would outgrow the cache, and its output one run. Only a cluster can weigh that |

The plans carry no column that is not used. The second shuffle has `parcel_id` for all rows and needs it for a twentieth, but which is known only from the ranks.

The profiles of the join and of the scan's writer are still flat. The largest part of each is the windows' scatter, with 9% and 14%. An ordinary piece of the window spends about 4 ns on joining its key and order into one array each, and passing over those.
