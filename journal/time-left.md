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

**The costs** in `crates/planner/src/cost.rs` were fitted by trial to the stages of seven queries over 100 million scans: the three
jobs, a sort, a `lag`, a grouping into 66 million groups and a self-join. Nanoseconds for each row:

| Stage | Narrow rows | Late-scans' wide rows |
|---|---|---|
| Scan JSON, and shuffle | 340 to 410 | 520 |
| Join, and shuffle | 100 | 280 |
| Window | 115 to 150 | 200 |
| Sort, and write Parquet | 210 | |

The real machines of a fifth of Long took 360, 116 and 100 for the first three, so the constants travel better than we expected. Where the
finished stages cost more or less than the model says, later ones are scaled by the square root of that: the cause may be the
machines, or only those stages' data.

## Mistakes

- **Two windows that share a sort were charged twice.** The nightly job's estimate was 39% too long in mid-job.
- **A stall made the estimate explode**, to ten times the job's length, when the machine froze for 12 s. The rate now counts as at
  least half of its mean over the whole job.
- **The first estimates were up to 18 times too long**, since only finished tasks count. None is now given until each slot has
  finished two. One that follows a sampling stage can still be far too long for a second.
- A scan that waits for slow storage has a low rate, which says nothing of later stages. So those are taken to get at least 40% of
  their slots. That figure is a guess, from the 48% that Long showed.

## Results

`benchmarks/time_left.py` judges the `time_estimated` events of any run. The table has the worst error from a fifth of the way in,
as a share of the job's length.

| Run | Length | Worst error |
|---|---|---|
| **Long** on 150 machines, an early build, two runs | 201 and 190 s | **+36% and +55%, misses** |
| **Long**, later builds, five calm runs with different settings of the shuffle | 164 to 192 s | +16%, -17%, +15%, -25%, +20% |
| **Long**, the last of those builds, with 6 workers lost | 174 s | +19% |
| Nightly, 100 million scans on a crowded machine, four runs | 12 to 32 s | -9%, +9%, +17%, +4% |
| Late-scans, the same, two runs | 24 and 49 s | +33%, +17% |
| Not used in fitting: a top three for each key | 20 and 14 s | +27%, -13% |
| A window and then a join | 28 and 21 s | +17%, +55% |
| Two `count(DISTINCT)`, one of them of a unique column | 44 and 33 s | -33%, -26% |
| A median and a `count(DISTINCT)` | 49 and 37 s | -32%, -34% |

The early build of Long went wrong from its join on. We did not record its commit, but it was made within minutes of
the mend for shared sorts, and seems to lack it: its estimates then imply 370 ns a scan of later work, where the model now gives 170
and the run took 170. The last two queries are underestimated because their partial aggregates hardly shrink the rows. The cost of a
final aggregate was raised between their two runs. The load average was 60 to 170 on 32 cores, which makes the rate jump.

**What it cannot see:** a costly expression, a filter that keeps far more or less than a quarter, or a join that multiplies rows,
until its stage begins. Nor does it know how many rounds a recursive query has.
