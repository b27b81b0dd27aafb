# Keeping plans

**Problem.** With cached columns, a fifth of a pass over TPC-DS went by before any stage was planned. Dashboards send the same queries all day.

## What we built

A planner process [keeps](../crates/sql/src/kept_plans.rs) its last 256 optimized plans. The key was there already: a successor must get the same plan from the job log, so a plan
depends only on what that holds. Names are looked up and files listed as ever, and a plan is reused if all that comes of them is equal.

The one other input is the time, which the optimizer folds into constants. So a plan with a stable function is not kept. That alone would have been wrong:
`generate_series(now() - ...)` computes its arguments before there is a plan. No plan with generated rows is kept either.

The process also remembered the samples of only 16 tables, and TPC-DS has 24. It now keeps 256, within a bound on their files.
In a bucket, the search for a stream's log above a table waited for the listing. It ran beside it for a while, to save a round trip, which was not measured. That was taken back, since it also sent a request for every file that is named alone.

| The 99 queries at scale 0.05, in turns, at a load of 80 | Before | After |
|---|---|---|
| The planners' CPU s, first pass | 5.1 | 4.8 |
| Second and third pass | 4.9, 5.0 | 2.5, 2.6 |
| Median ms until the first stage, in those | 52, 73 | 27, 42 |

Only the samples can help in the first pass, so the plans gain about 22 ms a query, and only for one that is repeated word for word.
They took the process to 61 MiB, and one of 64 was not reused. That limit is now 96.

## What we did not build

At scale 2 on 6 workers, 911 of the stages had under 60 ms of CPU. Only such stages ran for a quarter of the time, at a load of 65.

| Of that quarter | Stages | Share |
|---|---|---|
| Scans of small tables | 325 | 27% |
| Lists of keys | 64 | 5% |
| Bloom filters | 28 | 3% |

We had expected lists of keys and Bloom filters to matter most. Running them inside the stage that makes their rows would save 2% of the pass.
The small scans are the largest part, and only keeping their outputs across jobs would spare them. That needs outputs that outlive their job, with a rule for their loss.
