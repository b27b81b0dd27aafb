# Page indexes, Bloom filters, and a Delta log's bounds

**Problem.** A filter skipped whole row groups by their least and greatest values, and nothing else. A lookup of an unsorted id
decoded that column in every row group, and a lookup of a sorted one decoded a million rows to find one.
[We had guessed](reading-few-rows.md) that indexes would spare little once the filter's columns were decoded first. They spare half
to two thirds of what is left, and on S3 they spare the download too.

CPU of the tasks in ms, five runs each in turns, at a load of over 100. The table is 9.8 million scans that PyArrow wrote in the order
of `scanned_at`, with a page index and with Bloom filters on `parcel_id`.

| | 63ed452 | 796fb83 |
|---|---|---|
| `SELECT * WHERE scanned_at = ...`: the page index | 34 to 45 | 18 to 23 |
| `WHERE parcel_id = ...`: Bloom filters | 127 to 192 | 46 to 70 |
| `WHERE operator_id = ...`: neither helps | 205 to 243 | 212 to 258 |
| `COPY` of it all, which now writes a page index | 4,300 to 6,200 | 4,000 to 5,900 |

**Each costs a request, so each is read only where it could help** (`columnar/skipping.rs`).

- The rows that it could skip must take four times as much as it does. A request counts as 128 KiB on S3, and 16 KiB on a disk.
- A Bloom filter needs a condition that names the values.
- The page index needs a row group whose least or greatest value would fail the filter. That leaves out `IS NOT NULL` and a range
  that covers the row group, which are most filters of most scans. It wrongly leaves out a list that names both of those very values.

An unsorted column still pays one request a file for an index that skips nothing. That is the third row above.

**DataFusion's own filters for pages and Bloom filters were not used**, but its pruning predicate is, for files, row groups and pages
alike (`pruning.rs`). Those filters expect the predicate in each file's own types. Ours is in the table's, and a `BIGINT` that is
stored in 32 bits would be hashed wrongly, and lose rows.

**The least of some floats is used, and their greatest is not.** Writers leave NaN out of both, and SQL puts it above every number.
We used neither at first, so `ORDER BY lat LIMIT 10` decoded that column twice in every row group.

**Spark 3 does not record a Bloom filter's length.** The next filter's offset gives it, and the library rejects a wrong length.

**We write a page index, and no Bloom filters.** The index added 0.02% to the files above. A Bloom filter takes over a byte for each
distinct value and helps only lookups, so somebody would have to choose its columns. That option was not built.

## Against DuckDB

`benchmarks/run selective` at d606fcd: 30 million scans that DuckDB wrote, 16 workers, medians of seven in seconds, at a load of 68.
The aim is twice DuckDB's time plus 50 ms. A later run, while the host withheld 44% of the CPU, had ratios of 2.1, 3.1 and 2.3.

| `SELECT * FROM scans` | Reweave | DuckDB | (Ours - 50 ms) / DuckDB's |
|---|---|---|---|
| `WHERE operator_id = 636157` | 0.220 | 0.101 | 1.68 |
| `ORDER BY scanned_at DESC, scan_id LIMIT 10` | 0.285 | 0.141 | 1.67 |
| `WHERE scanner LIKE '%-0564' ORDER BY lat, scan_id LIMIT 10` | 0.293 | 0.133 | 1.83 |

`SELECT * FROM scans LIMIT 10` over 400,000 hard links to 15 MB of compressed JSON runs three tasks. In eight runs on a crowded machine,
it answered 0.17 to 0.37 s after its first stage was planned. Planning that stage took 0.7 to 1.7 s, since it still divides every file
into tasks, and listing and logging the files took 6 to 15 s before that.

## Files of a Delta table, by a join's keys

The log's statistics were dropped once the query's constants had used them, to keep them out of the job log. So a join's keys could
skip a file only after a task had fetched its footer. A successor must plan the same stages, so whatever the planner uses has to be
in the job log.

| Keep | Why, or why not (by arithmetic) |
|---|---|
| All the statistics | A kilobyte a file, or 400 MB for 400,000 files |
| Nothing, and read the Delta log again | A successor could not plan once that log had been cleaned up |
| **The bounds of the columns that are keys** of a join or of a top few rows, or are compared with a subquery | Some 30 bytes a file for each. Keys are found by name, and a wrong name costs only time |
