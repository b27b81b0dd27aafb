# One repartition stage in place of three

**Problem.** The planner moved rows that were already shuffled in three places, under three names, with two
implementations. A reader had to learn all three to see that they were alike.

| Old name | When | What it moved | Which producers a reader asked |
|---|---|---|---|
| [Relay](shuffles-in-two-hops.md) | A shuffle's blocks would be tiny | Every bucket, by one routing | Those of the coarse buckets that overlap its own |
| [Recut](pilot-recut-or-sorted-runs.md) | A few buckets are too large | Those alone, each by its own cuts | Those of its old bucket |
| Rehash | A join got far too few buckets | Every bucket, by one routing | All, and it might itself take two hops |

## Options

1. **One function that takes a list of (range of buckets, new routing).** The three uses differ only in that list. The
   producers of a new bucket always follow from where the two routings overlap. Built.
2. **A routing for each old bucket, always.** That is the recut's form, and simpler still. But a shuffle would become many
   small ones with their own bucket numbers. A join needs both sides numbered alike, and so does prefetching. Not built.
3. **One routing for the whole shuffle, always**: the old cuts and the new. But a shuffle that already has 65,536 buckets
   could not divide one of them, and that is the size at which it is needed most. Not built.

The one change of behaviour is that a repartition is never done in two hops. That needs a join of unknown size and
hundreds of tiny tasks at once, which only `range()` with a small `task_bytes` has produced.

## Results

At the real size, by `real_size`, one run each on a busy machine. The stand-ins draw their samples at random, so counts
vary by a few in a thousand. The stages are the same before and after.

| Tasks, before → after | Repartition | Join | Window | Coordinator's peak |
|---|---|---|---|---|
| Nightly | 2,619 → 2,615 | 32,237 → 32,200 | 31,500 → 31,540 | 1.1 → 1.1 GiB |
| Late-scans | 2,732 → 2,728 | 64,645 → 64,611 | 64,176 → 64,174 | 1.7 → 1.7 GiB |
| Plain | 2,580 → 2,588 | 20,629 → 20,592 | 334 → 330 | 805 → 823 MiB |

On four million real scans, each job ran with no options, with `partitions=1000` and with `task_bytes=400000`. All nine
had the same stages as before, and tasks and (producer, reader) pairs within 1%.

The case that changed is a join of `range(100000)` with itself, at `task_bytes=5000`:

| | Stages | Tasks | Pairs | CPU s, three runs |
|---|---|---|---|---|
| Before | 6 | 1,330 | 96,000 | 2.5, 1.8, 2.8 |
| After | 5 | 963 | 231,000 | 1.4, 1.7, 2.2 |

**A wrong guess.** We expected less code. There are some 70 lines more, counting three new files' imports and new
assertions. Choosing what to move was most of the code, and that still belongs to the three callers. What is gained is one
name, and one rule for where a reader looks.

A stage's title gives the reason: `repartition (second hop)`, `(more buckets)` or `(skew)`. Two tests find their stage by
its title, and now look for `second hop` in place of `relay`. That is narrower, since a rehash was titled `relay` too.
