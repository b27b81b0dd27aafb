# An operator that overruns is run again in parts, inside its task

**Problem.** Tasks were sized to fit, and an overrun failed the job. We ran 48 hostile queries, each on a fresh worker
with `--memory 256MiB` and one slot (0ab7b69). Ten failed for want of memory, and fifteen took the worker past its
limit, four of them to the 1.5 GiB at which we stopped it. `benchmarks/run overruns` keeps one of each kind.

**Wrong guess.** We expected large inputs: high-cardinality groups, `count(DISTINCT)`, medians, a sort after a join that
fans out, a large `task_bytes`, thousands of output partitions. All of those passed, because every operator that holds
rows comes straight after a shuffle whose size has been measured. Only four failures called for spilling, all of them
aggregates whose states are many times their rows. The rest had other causes.

| Cause | Example | Peak MiB before | After | Remedy |
|---|---|---|---|---|
| States larger than rows | Ordered `array_agg`, 1,000 groups | failed | 144 | Run in parts |
| A batch is 8,192 rows, however wide | A join that repeats a 1 MB row | over 1,500 | 126 | Bound batches in bytes |
| | `repeat(s, 5000)` | failed | 102 | Feed expressions at a pace |
| Working space dwarfs narrow rows | Twenty window calls | 326 | 138 | Size its pieces by rows too |
| The census kept whole keys | `GROUP BY` a 1 MB string | 307 | 147 | Keep names, and 16 KiB of an order |
| A row group was fetched whole | 8 columns of 6 million rows | 446 | 127 | Fetch by page |
| Each open column holds pages | 400 columns | 909 | 131 | Read a few columns at a time |
| A dictionary hides its size | Four words of 100 KB | 870 | 81 | Decode as views, and measure |

One run each, on a loaded machine, at the commit that adds this entry.

**Options for an overrun.** Only the last was built, so this is reasoning and not measurement.

- *Report it, and plan the stage again with smaller tasks.* No operator changes. But the stage's finished tasks are
  thrown away, each place that plans a stage needs a loop, and a rerun on a smaller worker would overrun long after the
  planner has moved on.
- *Spill in each operator*: sorted runs, a hybrid hash join, spilled states. It is the fastest when it happens, and is
  three mechanisms that seldom run.
- **Run the operator again over ranges of its input.** The input is remembered until it ends. On an overrun the operator
  is dropped, and the input goes through the shuffle writer to a scratch file, is cut by its own census, and is read
  back a part at a time. It is the planner's recut, so one module serves sorts, joins, aggregates and windows, and none
  of them knows. It writes the input twice, and a join's other side once.

The limit is in the plan. Parts come in another order than the whole would, so a limit that was the worker's own would
make reruns differ.

**A worker that is too small.** Keeping it from the job would idle a machine that is 1% smaller than the rest, and most
tasks use a fraction of what they may. So it runs everything until an operator passes *its* limit, and then hands the
task back. The scheduler gives it to a worker that has the planned memory in all its slots together. If there is none,
the largest makes do, and only then can the bytes differ, which the digest catches.

Three more ways to pass the limit were [closed later](measuring-before-copying.md), which also replaced the views.
**What is left** is listed in [writing-jobs.md](../docs/writing-jobs.md#memory). Reading 400 columns in stretches
fetches pages again for each stretch.
