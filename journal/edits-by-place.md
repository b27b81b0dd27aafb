# MERGE shuffles edits, and not the table

**The problem.** Correcting 1,100 parcels rewrote all 20 million, since a `COPY` can only replace partitions. A concurrent append failed an
erasure. The goal was a `MERGE` of 1% into 100 million parcels at twice the speed of `deltalake` and Spark, in 512 MiB a worker.

## The options

Only the last was built. The others' costs are counted, for 10 million parcels of about 60 bytes and a source of 100,000.

| Option | Shuffles | Against |
|---|---|---|
| Find the files by one join, then join their whole rows again, as Spark does | About 600 MB when scattered | Two joins, which a random source makes disagree. Rows lose their order, and so files their narrow bounds |
| Broadcast the source to the tasks that rewrite | Nothing | The source must fit in memory, and unmatched rows need a second way |
| Write deletion vectors | The edits | It raises the table's protocol, and `deltalake`'s PyArrow reader refuses such a table |
| **Join only the named columns, and shuffle the edits by each row's place in its file** | 4 MiB on disk, measured | The reader must number its rows |

The statement becomes an ordinary query, so subqueries, hot keys and recovery needed no code. Two edits of one row are neighbours once
sorted, so duplicates cost no aggregate. The tasks of the last stage report the files that they replaced, which puts them in the job log.

The planner makes a runtime filter only of a side that has a filter, and a source seldom has. So a `MERGE` measures its source against the table instead.
The scan of 10 million keys then shuffled 0.5 MiB. With clustered keys it read 113,000 rows.

## What it measured

`benchmarks/run merge --scans 10000000 --cores 8 --peers Spark`: a tenth of the goal's size, on a machine whose 32 cores had a load of 70 to 270.
So the seconds are mostly noise, and CPU seconds say more. Spark's first run includes warming up. Every table was checked against DuckDB.

| Source | Engine | Seconds | CPU seconds | A second round: seconds | CPU seconds |
|---|---|---|---|---|---|
| Scattered | Reweave | 5.5, 2.0, 2.0 | 7.5, 6.4, 5.6 | 9.1, 3.3, 5.5 | 8.0, 7.7, 7.6 |
| | `deltalake` 1.8 | 12.2, 7.2, 6.1 | 13.0, 12.3, 11.0 | 14.3, 10.8, 15.4 | 13.4, 13.7, 12.9 |
| | Spark 4.2 | 41.6, 18.4, 33.5 | 149, 58, 65 | | |
| Clustered | Reweave | 1.2, 1.2, 1.0 | 1.2, 1.0, 0.9 | 3.9, 3.0, 2.1 | 1.2, 1.0, 1.0 |
| | `deltalake` | 0.7, 0.6, 0.8 | 1.2, 1.2, 1.3 | 1.6, 2.1, 1.7 | 1.1, 1.1, 1.2 |
| | Spark | 10.5, 8.9, 7.7 | 22, 16, 15 | | |
| Hot key | Reweave | 2.5 | 7.4 | 7.4, 6.5, 5.5 | 7.6, 7.3, 7.4 |

The first round ended early, because we made hard links to its input meanwhile, which [fails a job](../docs/known-issues.md).

**Scattered is 2.6 to 3.5 times as fast by the medians, on 1.8 times less CPU. Clustered is missed.** There one file is rewritten, by one task,
after six small stages. The hot key cost no CPU, and 1.17 times the seconds, which is within this noise.

**What is left** is decoding and encoding Parquet: the last stage took 2.5 s of 3.4. Copying unchanged column chunks would spare that for
an `UPDATE` of a few columns, but not for a scattered `SET *`. Dividing one file among all slots would help the clustered case, but would crumble
a table a little more with each statement. Neither was tried. With 512 MiB a file ends at 21 MiB, so the ten files became twenty.

## Smaller choices

| Question | Chosen | The other way |
|---|---|---|
| When are two source rows an error? | If both would change the row, as in PostgreSQL | Spark counts all that match, but allows an unconditional `DELETE` |
| A change feed | Refused, unless rows are only added or moved | Without change files, removing one row put 1,997 events in a feed. Writing them needs a second kind of output file |
| Which commit is an append? | One that removes no file | `isBlindAppend` is optional |
| What has a `MERGE` read? | Partitions | Statistics of keys would let more commits pass, but the commit keeps none |

**Wrong guesses.** We expected a bare name to mean in a clause what it does in the join. But `INSERT (id) VALUES (id)` was then ambiguous, so a
clause without a match sees only its own side. And a `RESTORE` took its own commit for an earlier run's, since that added files which no task had written.

## At the full size

On a quiet machine, the clustered case lost by 3.8 times, where the busy one had shown 1.7. It used 2.2 s of CPU in 1.2 s, so most of it runs on one core.
The hot key seemed to cost 30% more CPU, where the small runs had shown none. [Both were then profiled](a-clustered-merge.md).
