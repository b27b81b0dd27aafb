# Reading few rows of a wide table

**Problem.** Every wanted column was decoded before a filter or a top ten, and a `LIMIT` ran every task of its scan.

`benchmarks/run selective`, on a Parquet copy of 25 million scans that DuckDB wrote, with four workers and a running
cluster. Medians in seconds, at a load of about 20. The aim was twice DuckDB's time plus 50 ms.

| `SELECT * FROM scans` | DuckDB | f2a942f | With the three changes below (78ea49d) |
|---|---|---|---|
| `WHERE operator_id = 636157` | 0.049 | 0.493 | 0.107 |
| `ORDER BY scanned_at DESC, scan_id LIMIT 10` | 0.119 | 0.709 | 0.238 |
| `WHERE scanner LIKE '%-0564' ORDER BY lat, scan_id LIMIT 10` | 0.160 | 0.504 | 0.338 (worst 0.528) |
| `LIMIT 10` | 0.008 | 0.130 | 0.060 |

**A predicate is tested first** (`columnar/prefilter.rs`), if its columns are at most a third of what is wanted. The other
columns are then fetched and decoded from the first row that passes to the last. The library's row filter was not used. It
belongs to a reader that we [do not use](weighing-input-files.md), and our bounds on a batch assume neighbouring rows. A finer
choice would also save little where a column of a row group is one page. So a filter that passes one row in a thousand, evenly
spread, gains nothing: after two tests that do not pay, only one row group in 16 is tested.

**A top ten finds its last key first** (`planner/scan_limit.rs`), by the same sort of that column alone, and gives it to the
scan as a predicate. Statistics and the test above then skip nearly everything. A bound that each task tightens as it reads
was not built: a task has about 13 row groups, and by arithmetic its k-th still holds one of its ten best with a chance of
about 1 - (1 - 1/k)^10, which is over a half.

**A `LIMIT` tries one task**, or one for each slot if there is a filter, and then eight times as many, as Spark does. No
trial is more than a quarter of the scan, so all that fail add less than 30%.

**Statistics also prune through a declared type now**, if the cast keeps order. Before, a column declared `TIMESTAMP` over
microseconds was never pruned.

**The cost to other queries.** TPC-H at scale 2 took 20.5 s of CPU in all against 20.2, and no query more than 1.07 times as
much (medians of three, in turns, on a loaded machine; that build also had the reading of deletion vectors).

**A bug on the way.** A scan's predicate compares floats by their bits, so `x IN (-0.0, NaN)` lost rows for a few commits. A
condition with either constant now skips nothing.

**Page statistics and Bloom filters** [came later](page-indexes-and-bloom-filters.md). Dictionary strings were still expanded
before they were tested, which was most of the third query's time.

**The nightly job from Parquet has little to gain here.** In its profile, Snappy was 4.5%, copying from the page cache 2%,
and the library's decoders under 3%. The rest is the shuffle, the join and the window.
