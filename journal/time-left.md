# The time that a job has left

**Problem.** The page said "800 ms left in these stages" while most stages were yet to be planned. The whole job's time left must
be right to within a quarter of its length, from a fifth of the way in. At that point the nightly job is still in its first stage,
and nothing is known of the other half of its work.

| Option | Why, or why not (only the last was built) |
|---|---|
| The same script's last run | It says nothing on the first night, or of an analyst's query |
| Run the planner on made-up statistics, as `explain` does | At 40 TB that is seconds of CPU each time, and its stages must be matched with the real ones |
| **A cost for each logical operator** | The operators are known from the start, and a stage needs to say only which one it completes |

**The work left** is in CPU time. A stage with finished tasks is extrapolated by its input's bytes. Its output, extrapolated too,
replaces the guess at that operator's rows, and the operators above it are costed from there. **The rate** is the CPU time of the
tasks that finished in the last third of the job so far. So the cluster's size, other jobs, losses and the network need no model.

**The costs** in `crates/planner/src/cost.rs` were fitted by hand to the stages of seven queries over 100 million scans: the three
jobs, a sort, a `lag`, a grouping into 66 million groups and a self-join. Nanoseconds for each row:

| Stage | Narrow rows | Late-scans' wide rows |
|---|---|---|
| Scan JSON, and shuffle | 340 to 410 | 520 |
| Join, and shuffle | 100 | 280 |
| Window | 115 to 150 | 200 |
| Sort, and write Parquet | 210 | |

The real machines of Long took 360, 116 and 100 for the first three, so the constants travel better than we expected. Where the
finished stages cost more or less than the model says, later ones are scaled by the square root of that: the cause may be the
machines, or only those stages' data.

## Mistakes

- **Two windows that share a sort were charged twice.** The nightly job's estimate was 39% too long in mid-job.
- **A stall made the estimate explode**, to ten times the job's length, when the machine froze for 12 s. The rate now counts as at
  least half of its mean over the whole job.
- A scan that waits for slow storage has a low rate, which says nothing of later stages. So those are taken to get at least 40% of
  their slots. That figure is a guess, from the 48% that Long showed.

## Results

`benchmarks/time_left.py` judges the `time_estimated` events of any run. The table has the worst error from a fifth of the way in,
as a share of the job's length.

| Run | Length | Worst error |
|---|---|---|
| Nightly, 100 million scans, 6 workers on a crowded machine | 12 s | -9% |
| Late-scans, the same | 24 s | +33% |

Short jobs on a crowded machine are judged harshly: a fifth of the way in, hardly any task has finished.

**What it cannot see:** a costly expression, a filter that keeps far more or less than a quarter, or a join that multiplies rows,
until its stage begins. Nor does it know how many rounds a recursive query has.
