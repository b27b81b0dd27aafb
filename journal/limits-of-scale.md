# The limits of scale (8f8b7ed8)

**No wrong answer was seen.** The nightly jobs and most queries were compared with DuckDB, or between runs; the writes of wide or partitioned tables were not. Cliffs 1 and 2 keep jobs from ending, or fail them.

Figures are *measured* unless marked *estimated*. They are single runs on four to eight cores of a busy machine, so trust counts and ratios more than seconds.
`cliffs.py` and `fleet.py` are drivers that use only the program's public interface, and are not in this repository. `cliffs.py all` took five minutes on eight cores. *By hand* marks a run that no script keeps.

## 1. Once disks evict, each loss redoes the scan

`cliffs.py depth`: the nightly job over 20 GB on 24 workers. Disks are given as a multiple of its two large shuffles. One worker is replaced every quarter of a calm run.

| Disks | Losses | Wall s | Reruns | Times the input was scanned |
|---|---|---|---|---|
| 1.3 | None | 25 | 0 | 1.0 |
| 3.4 | 4 | 29 | 14 | 1.04 |
| 2.0, by hand | 5 | 35 | 138 | 1.8 |
| 1.6, by hand | 6 | 42 | 291 | 2.3 |
| 1.3 | 10 | **63** | **696** | **2.8** |
| 1.3, a second run, by hand | 17 | **Not ended at 110** | **1,887** | **4.9** |
| 1.3, with `--overflow` | 4 | 27 | 6 | 1.01 |
| 0.8 | None | **Fails** in the join, after the whole scan | 127 | 1.0 |

A single loss among 16 workers redid 108 of 141 scans at 1.2, against 9 at 3.4 (by hand). This is the cascade that precise recovery is meant to prevent. `docs/deploying.md` asks for 1.5 to end, and 3 for cheap losses.

**Where it begins.** The two shuffles are 7.5% of the input. With ample disks the peak is 11.5%, or 14% on workers of 256 MiB (by hand). *Estimated* from the 8.4% of the run at 20 TB:

| Job | Disks over shuffles | So |
|---|---|---|
| The night on 600 workers | 24 | Safe |
| The night on 60 | 2.5 | Near the edge |
| The night on 50, or 500 TB on 600 | 2 | Losses redo most scans |
| A month, 1.2 PB, on 600 | 0.8 | Fails without `--overflow` |

At 5% an hour, one night's scan and join meet about three losses on a fleet of any size, as in this test. 500 TB would meet 35, and may never end (*estimated*).

**Cause.** `scheduler/disks.rs` evicts the scan's outputs once the join has read them. Each join task reads every scan task, so one lost join output needs them all again.
`checkpoints.rs` protects only stages under a quarter of their ancestors' size, and the join's output is larger than the scan's.

**Design.**
- Evict only what a single loss cannot reach: first save it, or its readers' outputs. Make `--overflow` default to a place beside the warehouse or `--state`. With it in a folder, disks of a tenth of the shuffles did the job in 1.06 times the time (by hand).
- Without a store, forecast the bytes from the first scan tasks, and refuse then, with the figure.

## 2. A backfill fills the disks, stops the cluster and fails jobs

`cliffs.py backfill`: 30 nightly jobs, with a small query every two seconds. In this table the disks hold 24 times one job's shuffles, as the customer's do.

| | Wall s | Failed | First commit, s | Longest small query, s | Peak disk, MiB |
|---|---|---|---|---|---|
| `--max-running 2` | 62 | 0 | 6 | **59** | 153 |
| The default, 64 | **133** | **1** | **119** | **44** | 1,552 |
| Twice the data, by hand: 2 at a time | 55 | 0 | 5 | **52** | 326 |
| The same, by default | **208** | **3** | **202** | **46** | 3,172 |

Those disks are at the edge: in three more runs on a quiet machine nothing failed, though the first commit still came at nine tenths of the time. So the script now has disks of 17 times.
There five jobs failed in each of two runs. One took 6.6 times as long as two at a time, and the other had not ended at 7.4 times.

**Cause.** Jobs are admitted by count alone (`coordinator/state/mod.rs`). `shares.rs` then divides one user's slots evenly among her jobs, so all hold their shuffles at once, and all end last.
When the disks are full, `fail_a_job_if_all_disks_stay_full` waits 45 s, fails one job, and begins again. Only jobs of a lower priority are ever set aside.
The remedy at hand, `--max-running`, queues small queries behind the whole backfill.

**Design.** Serve one user's large jobs oldest first, and give later ones only the slots left over. Admit by forecast disk. On full disks set the youngest job aside at once, instead of failing one.
Let small queries pass `--max-running`.

## 3. Everyday joins cost the square of a hot key

`cliffs.py pairs`: events joined to a tenth as many states, with 30% of each under one key. Cells are the workers' CPU seconds.

| Join | 100,000 events | 400,000 |
|---|---|---|
| Periods: `e.t >= s.t AND e.t < s.u` | 0.1 | 0.3 |
| The same answer, with `(e.t < s.u OR s.u IS NULL)` | 1.3 | **16** |
| The latest before: `(SELECT max(s.t) ... s.t <= e.t)` | 1.6 | **22** |
| `sum(e.v * s.v)` over a many-to-many join | 1.4 | **19** |

The first took 10 CPU s for 20 million events (by hand), where the second would take 11 CPU hours (*estimated*). `ASOF` is refused, so analysts must write one of these. By hand, `abs(e.t - s.t) <= 500` also tests every pair.
So does a `MERGE` whose source repeats a hot key: it must be refused, and was still joining after 78 CPU s.

**Cause.** `planner/join/mod.rs` sees a range only in two bare inequalities joined by `AND`. No aggregate moves below the join. `operators/patch.rs` finds a `MERGE`'s duplicates only after it.

**Design.** Read `OR end IS NULL` as an open end, and `abs` as a band. Plan `ASOF`, and a `max` under one inequality, as a union and `last_value IGNORE NULLS`. That window already splits: 6 CPU s for 20 million rows.
Aggregate before a join that multiplies rows. Count a `MERGE`'s source keys first.

## 4. `count(DISTINCT)` of many columns is cubic

`cliffs.py columns`, over only 200,000 rows:

| Columns | 20 | 40 | 80 | 160 |
|---|---|---|---|---|
| CPU s | 0.2 | 1.0 | 7.8 | **Over 80, given up** |

2,000 such columns are refused, for the memory to plan them. Planning `min` and `max` of 200 columns takes 0.2 s, and of 2,000 **10.4 s**; that cause was not traced.

**Cause.** `deduplicate` in `planner/aggregate.rs` copies each row once for each column, and groups every copy by all the columns. That explains the square. The rest is untraced.

**Design.** Group by (column's number, value), with one value column for each type.

## 5. One job stops at about 400 TB

`real_size jobs/nightly.sql --scans N --most-memory 24GiB`, with 600 stand-ins, on three cores:

| | 40 TB | 400 TB |
|---|---|---|
| Tasks | 139,865 | 1,380,552 |
| The coordinator's peak GiB, and CPU s | 1.1, 33 | 9.7, 343 |
| Seconds before the first task | 15 | **238** |
| Seconds of idle workers between later stages | 4.5 | **65** |
| Buckets that the join splits as skew | 1 | **65,524** |
| Tasks of an extra repartition | 0 | **389,282** |

1.2 PB was not run. Its 12 million files exceed `MAX_FILES` (4 million, so 400 TB), and its tasks would exceed both limits on tasks (*estimated*).

**Cause.** A shuffle has at most 65,536 buckets, so at 400 TB every one is too large. All files are listed before any is read.

**Design.** Plan two hops when buckets would outgrow a task. Scan while listing. Mend cliff 2 first, since a month is naturally 30 jobs.

## 6. Keys that do not split fail early

`cliffs.py keys`, on workers of 512 MiB. All fail within 3 s, and name the key.

| A hot key under | Its rows | Result |
|---|---|---|
| `array_agg(v)` | 600,000 | 0.2 s |
| `array_agg(v ORDER BY t)`; by hand also `string_agg` | 600,000, or **10 MB** | **Fails**: "does not fit in 256 MiB" |
| `sum` over a frame of a quarter of the key's time | 6 million | **Fails** |

**Cause.** The ordered state takes over 25 times its rows' size. A wide frame's rows must all be in one task.

**Design.** Sort first, and then use the plain accumulator. Compute a wide `sum` or `count` as the difference of two running totals.

## 7. A job keeps the plan for its first workers

`cliffs.py late`: 48 workers, of which 47 may join just after the start. Late joiners are used, as far as there are tasks.

| Planned for | Nightly: scan and join tasks | Hot join: tasks | Workers that it uses | Best use of 48 cores (*estimated* from tasks' CPU) |
|---|---|---|---|---|
| 48 | 117, 195 | 771 | 48 | 98% |
| 1 | 28, 39 | **18** | **18** | **32%** |

`fleet.py grow --first 1 --at 0.1` took 1.52 times its calm run, with 16 scan tasks for 12 workers. The night is safe, since memory sizes its tasks.

**Cause.** `planner/settings.rs` fixes the slots at the start, and `join/grid.rs` allows a hot key's pairs 16 tasks a slot. `--expected-workers` holds back only a coordinator's first job, for 10 s.
The shipped autoscaler rests at two workers, so most jobs would be planned for two. `reweave_slots_wanted` counts only planned tasks: in one job it went 142, 18, 118, 1, 125 (by hand).

**Design.** Log the slots with each stage, and let an operator state the fleet's full size. Publish the CPU seconds left and the disk wanted.

## Where faults' extra time goes

From the events of `fleet.py`, with 12 workers and a calm run of 27 s. The last three were added by hand.

| Fault | Extra s | Cause |
|---|---|---|
| `rough --share 0.1` | 12 | No rerun. 7.6 s are in the sampling and summary stages, which compute for 0.1 s but wait for every source |
| `churn --turns 1` | **Not ended at 163** | Known. It copied 842 MiB for 137 MiB of shuffles, never finished the summaries, and kept promising about 35 s |
| One worker lost at 80% | 15 | 14 s are one scan task, redone by one worker. Dividing a rerun among idle workers would remove most |
| A machine frozen for 20 s | 5 | Four scans redone, from 1.2 s after it froze |
| The coordinator gone for 10 s | 12 | No task starts for 10.4 s. No rerun |

## What held, or is merely linear (by hand)

| Case | Result |
|---|---|
| 8 × 1, 2 × 4, 1 × 8 and 6 + 1 + 1 slots | 87, 83, 85 and 81 CPU s; 12 to 15 s |
| A third of the slots lost in one worker, at 80% | 1.6 times the calm run, 29 reruns |
| Four workers, and eight at a quarter of their speed | As fast as six |
| 20,000 and 200,000 small files | 1.5 and 14 s, of which 60% precede the first task |
| One of 2,000 and 20,000 folders' partitions | 0.3 and 2.5 s, nearly all before the first task |
| Writing 500 and 5,000 partitions | 0.5 and 1.6 s |
| Logs of 500, 5,000 and 50,000 commits, with no checkpoint | Queries take 0.3, 1.9 and 19 s; appends 0.5, 6.6 and over 30 |
| All scans in one zstd file | One task reads it, so 2.2 times as long on four cores |
| Copy, sort, `DISTINCT` and join of 2,000 columns | 2 to 3 times the CPU of 200 columns, for as many cells |
| A hot key in a `MERGE`'s target, or in a partitioned write | Split: no task over 0.7 s, for 20 million rows |
| Recursion, 300 rounds of 10,000 rows | 7 CPU s with `UNION ALL`, but **53** with `UNION`, whose every round rereads all earlier rows |

Not tried: workers that leave when idle, a backfill with `--overflow`, a slow store for it, workers of over eight slots, and gzip.
