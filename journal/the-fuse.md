# A fuse behind the forecasts

**Problem.** One query could take a worker down. We knew of one way: 900 columns of `substr` over a value of 5 MB
([before](measuring-before-copying.md)), and meant to count each finished column of a projection. But first we crossed
37 ways of asking for a thing hundreds of times with two inputs, one of two huge rows and one of 6,000 rows of 4 KB.
At 0bad4ec, 21 of the 78 queries took a process past 1,200 MiB on a worker of 512 MiB, where a watcher stopped it.
Counting columns would have mended two.

| Hundreds of | Peak MiB at 0bad4ec | With the fuse |
|---|---|---|
| `substr` or `CASE`, as columns | over 1,200 | 86 to 449 |
| Arguments of one call, in a column, a filter or a join's condition | over 1,200 | 446 to 459 |
| Fields of a struct, or columns, that are all one value | over 1,200 | 75 to 88 |
| Aggregates of one column | over 1,200 | 443 to 463 |
| Window calls on one column | over 1,200 | 449 to 478 |
| Integer arguments (40,000) | over 1,200 | 503 |
| Scalar subqueries | the **coordinator**, over 1,200 | 95 |

One run each, with one slot. The second run read its huge rows from a file, and the first made them with `repeat`.
All now fail with a message, and their worker lives. The queries that ran before still
run. The highest of them, 900 `lag`s, reached 512 MiB.

**Wrong guess.** We had thought of the hole as some functions that lacked a bound. But every bound was sound for one
expression or one operator, and the query chooses how many it has. More forecasts would always be one query behind.

**Options.**

- *Count each result by its size*, as the budget for `repeat` does. It repeats exactly, so a refused batch could be
  tried again with fewer rows. But it cannot see an accumulator's insides, or tell a shared buffer from a copy, and
  each loop would need its own way of measuring. Not built.
- *An allocator that refuses.* Twice [rejected](huge-queries.md), since it may not unwind. What we had missed is that
  it need only *count*. The refusal can come a moment later, from code that can return an error.
- *A process for each task.* Still the only complete answer, and still too dear for small queries.

**Choice.** The allocator counts for each thread, and the loops over expressions, columns, accumulators and window
calls look at the count (`fuse.rs`). A check is one line, and knows nothing of sizes.
Three details took thought:

- **It only fails a task.** The count does not repeat exactly, so if it shortened batches, a rerun could give other bytes.
- **It needs both a full worker and a guilty task**: seven eighths of `--memory`, and one and a half times the task's
  own. With the first alone, an analyst could fail the nightly job. With the second alone, jobs that overshoot harmlessly
  would begin to fail. The count starts anew for each batch, because uploads are freed by another thread, and every long
  write would come to look guilty.
- **It fails the job at once.** We first meant to retry. But workers rest after failures, so eight retries of each task
  would have idled them for everybody.

Subqueries were another matter, since their values go to the coordinator. They share 32 MiB, divided beforehand, as
they all run at once. Four values of 15 MB had taken the coordinator to 476 MiB.

**Cost.** None that we could see. Nightly on 20M scans, in seconds of user CPU, alternately on a busy machine: 37.0,
41.3, 34.8, 32.3, 45.9 before, and 35.7, 27.7, 38.8, 40.1, 28.8 after.

## Then it was attacked

Twenty minutes of independent testing found 17 more ways. Eight were on workers, inside one step: a
cast to `BIGINT[300000000]`, a pattern of 400,000 classes, a list of 50 million bytes that is then compared. Those steps
now say beforehand what they may take. Nine were on the **coordinator**, and one of them was far worse than a lost worker:
a `CUBE` of 26 keys passed 2 GiB *after* its job was logged, and so again after each restart.

`CUBE` is now weighed with the script. But most of the nine grow inside DataFusion's parser and optimizer, where we have no
loop to put a check in: an alias of 5,000 terms used 5,000 times, a filter pushed through 28 doublings, a constant of type
`BIGINT[1000000000]`. A limit for each would again be one query behind. So we took an option that we had
[rejected](huge-queries.md), and the allocator now *abandons* a thread that takes 512 MiB to plan
(`meter.rs`, since [replaced](planning-in-child-processes.md)). Our objection had been that it keeps its locks and its memory. In parsing
and optimizing it has no locks. The memory is lost, but only by a query that would otherwise have ended the process, and
a single huge request loses nothing, since it is never granted. Those queries now fail within 6 s, with the coordinator
at 65 to 665 MiB. A process for planning would lose nothing, but the plan would have to be made a second time, on this
side of it, for every small query.

We then repeated each of 73 pieces of syntax up to the length of a script. None crashed it, but two, such as
`cast(cast(...`, kept the parser busy with no end in sight. So calls of the allocator were limited too.

That count stood in for a clock, and missed every loop that allocates nothing: forty nested `struct(s, s)`, whose type is
shared but compared field by field, or `levenshtein` of two constants of a megabyte. Neither had an end in sight. We
first meant to weigh the type of each table as it is planned, but a chain of `LATERAL`s passes no hook of ours, and the
second example has no types at all. So a timer on the thread's own CPU replaced the count.
Its first signal only marks the thread, which might be inside the allocator. Both queries now fail after 130 s. Types are
still weighed once the plan is made, since sixteen levels passed the SQL planner at once, and then took over 40 s.

A script that was given up is remembered, with its parameters, or a scheduler's retries would each cost the memory again.

## Inside one call

`regexp_match` with 100 nested groups over 10 MB still reached 1,279 MiB. But functions, unlike queries, are finite. So
we took their names from the registry, and ran those that take text or lists, with the casts, aggregates, windows and
sinks, on values of up to 80 MB and lists of up to 7 million items. Of the first 1,597 queries, 61 took a worker of
512 MiB past 576. A second round, written after reading the code, found more.

| Cause | Peak MiB before |
|---|---|
| The groups of a regular expression: their copies, and a table of groups times states | over 1,500 |
| `ILIKE`, which compiles even plain text | over 1,500 |
| NULLs that take room: in `arrays_zip`, `array_resize`, `array_to_string`, casts, outer joins, `unnest` and the shuffle | 1,047 to over 1,500 |
| A list of structs as text, which repeats the names of fields | over 1,500 |
| A list as a key, or in a shuffle, which is encoded once for each level | 797 to 1,260 |
| Scratch space: `levenshtein`, `array_intersect`, reading an interval | 830 to 1,245 |
| A series whose step of `1 month -30 days` never arrives | 975, and growing |
| An error that quotes its value | the **coordinator**, 1,279 |
| `approx_percentile_cont` with 9e15 centroids | the worker **aborted** |

We had guessed that results would be the trouble. Most of it was scratch space, NULLs and errors.

**Choice.** Such a step has an *appetite*: the fuse evaluates its arguments, weighs
them, and only then lets it run. We did not add these to the budget below, which refuses at a fixed size, and would have
refused an honest pattern of twenty groups in a join's condition. Nor can the allocator abandon a task as it does a plan,
since a worker would lose the memory for good. A test fails for any function in the registry that has not been classed.
Errors keep 4 KiB of each end. A step with parts of both signs is refused, as are over a million centroids.

The price is that forecasts are high. On that worker, `upper` of 80 MB took 292 MiB, and the intersection of two lists of
3 million empty texts took 182. Both are now refused.

**Two mechanisms stay.** The older budget for `repeat` and its like overlaps with the fuse. But it refuses before a result
is made, and repeats exactly, so a batch can be tried again with fewer rows. The fuse can only fail a job.

**One query never ended:** forty groups of a fixed-size NULL of 8 MB. The aggregate overran and was divided, but the shuffle
weighed each NULL at a byte, so it took no sample, and the one part was the whole again. It now weighs them as they are in
memory, and rows that give no sample are not divided.

**A slow call on a worker is not stopped.** A cancelled `levenshtein` of two texts of a megabyte still held its slot after
five minutes. The timer could abandon that thread too, but the worker would lose the task's memory for good. Or the budget
could count the product of the lengths as bytes, but it would then refuse long texts for memory that they do not need. We
built neither, and [the guarantees](../docs/guarantees.md) state the limit.

**What is left.** A worker's forecasts are estimates: sorting by one list of 4 million items takes it to 553 MiB. Each
abandoned plan can cost the coordinator up to 800 MiB, so a dozen different ones, sent on purpose, would force a restart.

**Later** tasks moved into [child processes](tasks-in-child-processes.md), and most of these forecasts were deleted.
