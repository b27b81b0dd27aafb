# Limits, deadlines and cost

## The problem

Tried as an operator would, one join that lacked a key kept the nightly job from starting a task for five minutes. [Preemption](preemption.md)
mended that, but four things were left. Nothing ever ended the join. Its status showed 8 s of the 950 s of CPU that it had used, since only
finished tasks counted. The night's status said `running`, with an empty `waiting_for`. And the only documented alert was the count of failed jobs, which grows with each typo.

Only the rows with figures below were measured. The other options were rejected on paper.

## Counting the CPU of attempts that never finish

| Option | For | Against |
|---|---|---|
| Count each attempt's time in its slot, from the events | No new message, and a successor gets it from the log | It is not CPU. A task that waits for a slow store, or for a crowded machine, would use up its job's limit |
| Workers send what each job has used since their last message | Small | A message that is lost with its connection is lost for good, and a successor starts from nothing unless all are logged: 1,200 records a second at 600 slots |
| **Workers send each running attempt's total** | A reading may be lost or repeated, and a successor has all of them half a second after it has the workers | An attempt that has ended is never told of again, so its last reading is logged: one small record for each failure |

The worker reads the clock of the slot's process from outside, as it already did to find stalls. A finished attempt's report replaces its reading. The report
counts the task's own thread, and the reading the whole process, so a job's total can fall a little as a task ends. Keeping the larger of the two was rejected,
because a calm job's total would then no longer be the sum of its events.

The estimate of the time left divides CPU by the share of tasks that have finished. So the ledger's own sums still hold finished attempts alone, and the rest is added when a status is shown.

## Failing at planning

The planner already said "joining it gives about 9e12 rows". The first idea was to fail on that figure, and it is not safe: it trusts a key with two samples on each side.
In a self-join both sides have the same samples, and in a large job each stands for millions of rows, so a key with ten rows can pass for 1e14 pairs. It also counts the pairs of a range join,
which are not tried, and those before a `LIMIT`, which are not reached.

So the bound counts only keys with 32 samples on each side, and joins without keys, whose sides are counted. It holds only in a stage with no limit and no second join. What a pair costs at the least was measured
on 60,000 rows, on a busy machine:

| Query | Pairs | CPU | A pair |
|---|---|---|---|
| No key, `count(*)` where a sum is -1 | 3.6e9 | 6.2 s | 1.7 ns |
| No key, `count(*)` | 3.6e9 | 6.9 s | 1.9 ns |
| Two values of a key, `count(*)` | 1.8e9 | 6.7 s | 3.7 ns |
| The same, with a product in its condition | 1.8e9 | 12.9 s | 7.2 ns |

The bound takes 0.2 ns. The join above then needs at least half an hour, and fails at once under `max_cpu=10m`. A join with a broadcast side has no samples of both, and runs until it has used its limit.

## What a limit must not do

A failure says that nothing was committed. A job that is sent again under an id that has committed elsewhere spends its first moments asking its table, and a timeout then would deny that commit.
So a limit waits for the answer. A job that has its result is left to commit: an abort needs the same store, and would only throw the work away. In between, a limit takes the path of a cancel.

An option above the user's limit could be refused, as a priority is. Then a `--default-option max_cpu=1h` would refuse every job of a user who has `10m`. So the lower counts.

`10M` is ten months to the library that reads spans, and 0 means no limit in other engines. Both are refused.

## When a deadline is at risk

The estimate alone does not do. A job that is queued, has no workers or has lost its store has none, and those are the nights that matter. Listing such causes would miss the next one.
All of them have one sign: the job's CPU, which now counts running attempts, stands still. A job is at risk once that has lasted as long as it has left. For a night from 2:30 to 6:00 without workers this alone
would alert at 4:15, so the wait is at most 15 minutes. At once would be wrong, since a fleet that scales from zero begins every night without workers.

There is only one alert, and a false one wakes somebody. So a late estimate must hold for a hundredth of the time left: two minutes at the start of that night. Neither figure has been tried on a real night.

The first version counted a standstill from the submission also on a successor, which knows no CPU of running tasks until their workers report. A takeover during a long first task then raised a false alert.
A successor now counts from its own start, unless the job has never left the queue.

What is left: a stage whose first tasks compute and never finish does not stand still, and is priced only by the cost model. A test showed "about 2 ms left" beside tasks that take minutes.
Such a job is told of only at its deadline.

## An alert that outlasts its coordinator and its job

| Option | Against |
|---|---|
| Keep unsent alerts in memory | A takeover loses them, and a failing coordinator is a likely cause of a late night |
| Keep the job in the log until the listener has answered | A retry of the id, and a drain, wait for the job to leave the log. A dead listener would hold up both |
| Log alerts as records of no job | The log is cut at its oldest live job, so they would need a bound of their own there, and in snapshots |
| **A file for each in `--state`, emptied once it is taken** | One more folder, and one listing a minute, both only with `--notify` |

Deleting a sent file would need a mark in the log too, or a successor would add it again from the job's events. The empty file is that mark.

A failure's alert was first stored before the job's clean-up. On a full `--state` each would have waited for the other, since the clean-up frees the job's rows. They now run side by side. This was found by reading, and has no test.

## `system.jobs`

`information_schema` puts its rows into the plan as constants. Forty analysts may leave some hundred thousand jobs in a week, and a plan goes into the job log and to every worker, and may have 64 MiB.
A table over the files in `--state` would open that folder to scripts, and lack the live jobs. So the rows are stored as a [data frame](data-frames.md) of the job that reads them, which already
outlasts a takeover and is swept afterwards.

Only a planner process knows whether a script reaches the table, perhaps through a stored view. It says so in place of its answer, and is asked again with the rows. Other scripts pay nothing.

A run that was retried has a row too. The night that failed after three hours has cost those.

`jobs` stays short by default, since a week's list is slow to read after a takeover and too long for a terminal. It says when there is more.

## Credentials

The client library keeps credentials for each bucket of each process, so 600 slots and 60 buckets asked for a role 36,000 times. Amazon throttles with the status 400, which was taken for a refusal.

| Option | Requests | Against |
|---|---|---|
| Share within a process | 600 | Each preemption kills a slot's process, which then asks again |
| The worker serves the containers' protocol on loopback | One a worker | A port that gives out credentials, and only for Amazon |
| **A slot's process asks its worker, over the socket that they have** | One a worker | The library hides when credentials expire, so a process asks its worker again each second that it uses them |

The library's own cache lets its waiters try one after another. In an outage each would retry for half a minute, and sharing would have made the last of 32 slots wait for 16 minutes. So all who wait get the outcome of one request.

With an imitation of that service, one worker of four slots that reads twelve buckets three times made 48 requests, and now makes one. A job failed after a second of throttling, and now outlasts it.
Google's and Azure's tokens take the same path, which no test tries with a token.
