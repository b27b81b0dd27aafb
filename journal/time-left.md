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

## After the run at 40 TB

**Problem.** The estimate was 27% off on 8 real workers, 78% off in Narrow and 55% off at 40 TB. Amid churn it kept promising about 35 s.
Deadlines were about to rest on it, and the target became 15%.

**Method.** A build wrote out all that the estimate is made from, four times a second, for eleven jobs over 60 million scans: the three of `jobs/`,
seven other queries, and a chain of six joins and aggregates. A copy of the estimate in Python replayed those, and the events of the run at 40 TB. In that
run the stage that summarizes pieces took 566 s for a cause of its own, so it was cut out. The machine's load was 60 to 85 on 32 cores, and a job's
share of a core swung between a third and all of it. So the *work* was judged by itself, against a clock that is the job's CPU time, and the *rate* on
runs that are bound by their links.

| Found | Change | By itself |
|---|---|---|
| The engine had become faster after its scan, and the costs had stayed. They gave 280 ns for each scan of the night's later stages, which took 140 and 193 on real machines | New costs, fitted by hand to all eleven jobs. Parsing text now also costs by the columns that are wanted | At 40 TB, mid-scan: +29% to +11% |
| Rows were taken to be bytes over a typical width, and a partial aggregate was charged for the rows that it gives | Rows and widths are both measured | Not measured apart |
| Each of the chain's aggregates was guessed to keep an eighth, after the first had kept four fifths | Later ones keep the geometric mean of the guess and of those so far | The chain's work: -26% to -10%. One grouping of a grouping: +24% to +29% |
| A stage that only thins or moves rows was counted, and then again by the model | Its output replaces its input's | Two `count(DISTINCT)`: +38% to -28% on the noisy clock, -17% to +7% on the clock of CPU with the final costs |
| A stage was extrapolated from its first task, and a sampling stage made the machine look three times slower | A stage counts from 8 tasks or 5%, and sampling stages say nothing of speed | A sort's work: +35% to +22% |
| A stall of 30 s, early in the scan at 40 TB, filled a third of the window | The rate is measured as far back as the job has yet to go | +32% to +16% |
| Later stages were taken to use 40% of their slots. Where links are slow, or workers share cores, they use far less | Removed. A scan from a slow store now makes the estimate too long, which is the safe side for a deadline | Most of the gains in the table below |
| Reruns counted as progress, so churn kept the rate up | Only a task's first result counts | See below |
| The rate lagged behind a fleet that had grown | It is measured for each slot, and multiplied by those that are there now, if they are more | Not measured apart |

**A wrong guess** of the first design was the square root of the scan's excess. Between the 8 real workers and the 178, the scan's cost rose by 28% and that of
the later stages by 38%. So cores explain it, and the excess now counts in full, up to a factor of two. On one machine the two rules could not be told apart.

The work's worst error from a fifth of the way in is now 3 to 12% for nine of the jobs and 9% at 40 TB. It is +22% for the sort and +29% for the grouping of a grouping.

Whole runs, on 12 workers with slow links, one of each:

| Run | Length | Before | After |
|---|---|---|---|
| The nightly job | 26 s | -44% | +22% for a second, while the summaries waited. Otherwise -15 to +13% |
| The chain | 30 s | -62% | -20% at worst, and mostly under 10% |
| The nightly job begins on one worker, and eleven join | 42 s | -39% | -15% |
| The fleet turns over every 27 s, and the job does not end | Given up at 108 s | 4 s at 19 s, 0 at 24 s, and then 33 to 45 | 9 s at 19 s, rising to 39 at 82 s |
| 40 TB without that stage, replayed | 1,303 s | About +29%, or +53% at the stall | +11%, or +16% at the stall |

Jobs of 10 to 25 s on the crowded machine itself were still 6 to 40% off, and one 110%. Their cores' speed changed by more than that while they ran.

**Not tried:** correcting the costs by the last job of the same shape. It would make every night but the first exact, and needs a place to keep that.
