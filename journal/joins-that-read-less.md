# Joins that read less

**Problem.** Four kinds of join were 3 to 16 times slower than in DuckDB, each because of its plan and not its operators.

The figures are the tasks' CPU time and the rows that they read, from one run each on a busy machine with four slots. Rows
are exact, and times are good to about a third. The data is TPC-H at scale 1 and TPC-DS at scale 2. "Before" is 776f873.

| | Before | After |
|---|---|---|
| Left self-join of 6M rows, 30% of the keys NULL | 2.0 s, 137M rows | 1.7 s, 22M |
| The same as a full join | 2.2 s, 263M | 1.3 s, 29M |
| The left join with no NULLs | 0.9 s, 18M | 1.3 s, 24M |
| TPC-DS 21, whose dates skip row groups | 0.34 s, 17M | 0.06 s, 0.7M |
| TPC-DS 39, which uses a join twice | 3.5 s, 52M | 0.2 s, 1.9M |
| TPC-DS 74, likewise | 3.8 s, 31M | 1.6 s, 19M |
| TPC-H 5, written with customers and suppliers first | 19 s, 117M | 0.7 s, 12M |
| 1.5M orders `BETWEEN` the ends of 1,000 ranges | 8.1 s | 0.11 s |

**NULL keys are a matter of routing.** They hashed alike, so both sides' met in one bucket, which became a grid. Now the
shuffle drops them from a side whose unmatched rows are not wanted. Where both sides' are, one side's hash is inverted. A
filter in the plan would not have served full joins. Scattering the rows by position would break a relay, which needs a
row's bucket to follow from the row. The price is that the two sides of an outer self-join are no longer one shuffle.

**Keys become a condition on the scan.** When a runtime filter sinks to a scan that is partitioned by its column, or is large
and Parquet, one small stage lists the keys and finds the least and the greatest. They reach the planner as a subquery's value
does, since they decide the answer. From there on they are an ordinary `IN` or range, so no reader had to change. A Delta
log's statistics are dropped before the job is logged, so only partitions and footers skip by such a condition. Where the keys are
spread over all row groups, the stage and the test gain nothing. That cost TPC-H 9% of its CPU, so for row groups a side
must now be at most a 64th of what each slot scans, and not an eighth.

**A join that is used twice** is stored only for the uses that bring no selective runtime filter. Never storing a join was
tried first, and took TPC-DS 27 from 9M rows to 23M. A join with a filter of its own is still stored: computing it for each
use (d33f3a1) took TPC-DS 24 from 9M rows to 19M, and 88 from 18M to 48M. So are aggregates, windows, sorts, scans of text
and whatever is random. ([Later](where-tpcds-time-went.md), exact aggregates became an exception.)

**The order of joins** is chosen greedily, but the written one stays unless it seems three times dearer, because the only
statistics are the tables' sizes. A key is taken to have as many values as the smallest table that it is equated with has
rows. So a join on a key with few values is noticed only if its small table is in the query. The ranges in Parquet's footers
would tell the rest.

**A range join** sorts the held side by its low ends, and keeps the greatest high end so far. Bins with equal keys would have
reused the hash join, but need a width from statistics, and copies of rows that outer joins must then count once. One very
long interval makes the search a scan of floats, which is still no worse than the nested loop. Ranges of texts, and
conditions with one inequality, still try every pair.
