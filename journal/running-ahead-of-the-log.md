# Running ahead of the job log

**The problem.** Nothing left the coordinator until [the log](job-log-and-takeover.md) had it. An entry is two writes in turn, since it is
stored twice. Every launch waited for one entry, and every stage for two: its input's last report, and then its own plan. In
[the first run at 40 TB](the-first-run-at-40-tb.md) the log took 238 writes a second. With a store that takes 30 ms to answer, a nightly job of 5.2 s took 9.7.

## The options

| | Entries that a stage waits for | What a successor must cope with |
|---|---|---|
| As it was | Two, and one for each wave of tasks | Nothing |
| Write both copies at once | The same, in half the time | Two claimants may each win one copy |
| Only launches and the planner run ahead | One | Attempts that it does not know |
| **Stages run ahead too** | None | Also stages that it does not know, whose numbers it will use again |

Only the last was built, since a query of twenty short stages pays for each entry twenty times.

## What still waits

- All that a client sees. Status, events and rows come from the ledger, which applies only durable records.
- A job's start, so no task writes a file for a job that a successor would not know, and could not clean up after.
- Its result. `Computed` fixes which attempts' files count, and the commit follows it.
- Whatever makes a worker give up work for good: a job's end, the order to leave, `Logged`, and the welcome, which lists the live jobs.
- Every message, once no write has succeeded for 6 s. So a coordinator that was replaced soon stops using workers.

## Why answers stay exact

The log is always some first part of what was decided. So a successor is in a state that its predecessor was in too, and the only new thing
is that workers may have gone further. Nothing that they have counts until the successor has accepted it:

| Unlogged | What becomes of it |
|---|---|
| An attempt | It is in the inventory and not in the log, so it is aborted. Its files have a random name, and no commit lists them |
| A result, of a logged attempt | The worker has kept it, and tells it again. Its proof of input is checked as any other's |
| An output, or another version of one | It counts only if its digest is the logged one |
| Prefetched input of such a version | The reader's proof fails, and its home releases everything |
| An abort, a drop or a release | The inventory lacks the thing, and it is redone if it is needed |
| A stage | The worker drops all that it has of it, and the coordinator leaves it out of the inventory |

**Stages.** The planner gives the same stage for the same reports, and a logged stage follows the reports that it was planned from. But a
report that was lost may come out otherwise the second time, and then stage 5 has other boundaries, or splits another key. Stages that
run side by side may also just be numbered in another order. An attempt at the old stage 5 has a valid proof of input, so the digests
would not catch it. Each term therefore logs its epoch before it adds any stage. A worker's hello names the last epoch that it obeyed, and
it may keep as many stages as the *next* term found. The present term's count would not do for a worker that has slept through one.
The worker takes the new epoch and drops the stages in one step, so a welcome that is lost changes nothing.

We considered telling workers which stages are logged, but a lost notice would throw away logged work. Naming stages by their
fingerprints needs no record, but adds 16 bytes to every task's id.

**Wrong guess: that reusing an attempt's number is harmless,** since it is the same task. A worker repeats its results as soon as it is welcomed.
The successor has by then ordered it to drop that output, and may have launched the task there again under the same number. The old
result would pass for the new attempt's, with its output gone. So numbers go on from the highest in the inventory.

**The price.** A takeover redoes what was launched since the last write. Those runs show in no event.

## Pacing

Records that nobody waits for gather for a millisecond for each worker, from 20 to 250 ms. So 600 workers cause at most four entries a second,
beside those for jobs that start or end and workers that join or leave. A report of a source causes none, and goes with the next.

## How it is tested

- `tests/recovery/test_unlogged_work.py` refuses the log's writes from each of five stages on, lets the job run to its last, and kills the coordinator.
  The input then changes, so that no task repeats and another key is split.
- The simulator crashes each of 300 random runs at 20 evenly spaced moments, with the log up to 3 s behind. Its plans are fixed, so it does not show stages that
  differ. Its other runs still wait for the log, since its oracle judges reruns by the log.
- Unit tests have a worker that misses several terms, and the reused number.

## What it gained

Twelve one-slot workers on one machine, with the input, the output and the log on a store that takes 30 ms. Each figure is one run in seconds, with
the run without that delay in brackets. The builds took turns, under a load of 66 to 114 on 32 cores, so the calm runs vary widely.

| | 31a55ce | Now |
|---|---|---|
| Nightly, 50 million scans | 9.2 (5.2), 11.6 (9.8), 11.2 (4.8) | 6.4 (4.8), 8.0 (5.4), 7.2 (5.5) |
| A chain of 21 stages, 50 million rows | 19.5 (13.9), 23.0 (18.3), 20.3 (14.3) | 12.1 (11.4), 15.1 (13.1), 14.2 (13.1) |
| The same, 10 million | 12.5 (9.2) | 5.1 (3.6), **3.6 (1.9)** |

The aim was 1.5 times the calm run, which the shortest job misses. About 0.6 s passes before the first stage and 0.8 s after the last, whatever the job's size.
Those are the table's and the input's own requests in a row, and three entries of the log.

## It needs a bound

Waiting for the log had also been what held the tasks back. Without it, reports of 32 MB came faster than the log took them, each batch was larger than the
last, and a coordinator that was confined to 3 GB was killed in one run of a test. The limit on a job's files counts only logged reports, so it came too late. The
scheduler now decides nothing while 32 MiB of reports wait for the log. Plans count too, since eight recursions then ran so far ahead that their failures came in one batch.

We took that for the whole cause, but it only brought the peak from 2,575 to 3,007 MiB down to 2,434 to 2,725, where 31a55ce has 1,390. The stages that run ahead kept
a second copy of every report. They now keep those of a last stage without their files.

Events come from the log, so they now trail a task by 20 ms or more. `test_a_task_that_hangs_on_one_workers_mount_is_redone_after_a_loss` chose its victim from them
as soon as the write hung, and once found none. It now waits until they show the writing stage. Its faults and limits are the same.

Jobs also got quick enough to outrun a fault. In `test_a_job_ends_while_a_worker_stays_sick`, waking all workers undid the first stop of the starved one, and the job
once ended before the second, 100 ms later. The harness now repeats the stop throughout each turn.

## The requests in a row

The nightly job of 2.3 s still took 1.3 s longer with its store 30 ms away. We logged each request at the store, with a delay of 200 ms so that
the chain shows. These are its round trips, for a job with an id that makes a new table:

| Step | Before | Now | What changed |
|---|---|---|---|
| Asking the table about the id | 3 | 2 | The gates are listed beside the log |
| Listing and sampling the input | 2 | 2 | |
| Checking the output | 5 | 3 | That the folder is empty is checked beside the probe |
| The stake, and the job's entry in the log | 3 | 3 | |
| Writing, and the entry of the result | 3 | 3 | |
| The readings before and after the gate | 12 | 8 | The log is listed while `_last_checkpoint` is sought. The job's files are looked for beside nested tables |
| The gate, a look at the next version, and the commit | 3 | 3 | |
| The reading that confirms it | 5 | 3 | The same early listing. The commit is not downloaded a second time |
| Deleting the stake and the gate, and the last entry | 3 | 3 | |
| **All** | **39** | **30** | |

Each of the three entries may also wait up to two round trips for one that is being written. By the same changes an append to an existing table saves two, which we did not trace.

**The count is surer than the times.** Nine round trips are 0.27 s, and calm runs vary by more. Four runs of each, in turns at a load of 6 to 13:

| | Calm s | With the delay, s | Over the calm run |
|---|---|---|---|
| Before | 3.10, 2.84, 2.23, 2.86 | 3.83, 3.91, 3.69, 3.94 | 1.24, 1.38, 1.65, 1.38 |
| Now | 2.65, 2.83, 2.87, 2.18 | 3.69, 3.81, 3.66, 3.20 | 1.39, 1.35, 1.27, 1.47 |

We did not find out why a calm run takes either 2.2 or 2.8 s. Runs at a load of 31 to 78 showed nothing either way: the nightly job took 0.95 to 1.47 times its calm run before and
1.19 to 1.36 after, and the chain once 1.56 after.

| Left as it is | Why |
|---|---|
| The gate and the stake are read after the log, and enclosing gates before enclosing tables | [The verdict](one-verdict.md) and the rule against nested tables rest on that order |
| The look at the next version, which the write's own condition makes needless | It spares the upload of a commit that would lose, and guards a store whose condition is not atomic |
| No early listing for a table that existed | Most have a checkpoint, so a page of 1,000 keys would be dropped, with its connection |
| A location is asked for as an object only after its listing was empty | Under a policy for `prefix/*` that request is refused, and tried three times |

**Mistakes on the way.** The first early listing polled an empty stream past its end, which panicked at every new table. And the check of an empty folder, once beside
the probe, listed the probe, and so no longer asked whether an object has the folder's name. It now always asks.
