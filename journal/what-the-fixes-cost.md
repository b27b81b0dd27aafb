# What the fixes cost

[The bugs](bugs/README.md) were mended without regard to speed, and nothing was tuned afterwards. Each bug's page has its own cost.

## Time

Commit c7543f7 is before the fixes, and 96ac100 after most of them. They took turns on a quiet 32-core EPYC, with 16 workers:
`benchmarks/run faults --only 'Silent loss' --seeds 1` and `benchmarks/run tpch --repeats 1`. Every answer was right.

| Seconds, each run | c7543f7 | 96ac100 | Ratio of medians |
|---|---|---|---|
| The nightly job on 100M scans, calm | 5.06, 4.89, 5.41 | 5.13, 5.01, 5.27 | 1.01 |
| The same, with three silent losses | 8.50, 8.68, 9.65 | 8.74, 8.53, 9.54 | 1.01 |
| TPC-H at scale 10 | 9.88, 9.68, 9.27 | 10.65, 10.19, 11.01 | 1.10 |
| DuckDB on the same TPC-H | 6.88, 6.82, 6.52 | 6.89, 6.92, 7.24 | 1.01 |

The nightly job's difference is within its noise. TPC-H is a tenth slower, and takes 1.5 times as long as in DuckDB, where it took 1.4.

The same was done for 441de95, which has all the fixes but the last few small ones. Every answer was right.

| Seconds, each run | c7543f7 | 441de95 | Ratio of medians |
|---|---|---|---|
| The nightly job on 100M scans, calm | 5.43, 5.60, 5.04 | 4.63, 5.67, 5.46 | 1.01 |
| The same, with three silent losses | 9.55, 9.80, 8.61 | 9.13, 9.88, 9.71 | 1.02 |
| TPC-H at scale 10 | 9.82, 10.43, 10.18 | 10.26, 11.56, 11.74 | 1.14 |
| DuckDB on the same TPC-H | 6.63, 7.26, 7.14 | 6.48, 7.25, 7.50 | 1.02 |

The nightly job is still within its noise. TPC-H is now a seventh slower than before the fixes, and takes 1.6 times as long as in DuckDB.

Not timed: TPC-DS, small queries, and anything on S3. There the job log now makes two writes for one, a `COPY` reads its table's log
three more times, and pinning a Delta table asks for its files' ETags.

### Since 31fb1c37

Release builds took turns on a quiet 32-core EPYC, three times each after a warm-up. A turn gave the median of three runs (nine for the `INSERT`) of
`reweave run` or `reweave sql` with `--workers 16`, on local files, with the start of the processes. Rows and sums matched.

| Milliseconds: median (range) | 31fb1c37 | c577e1ec | Ratio |
|---|---|---|---|
| The nightly job on 50M scans, without broadcasts | 2464 (2384 to 2664) | 2607 (2567 to 2682) | 1.06 |
| A `MERGE` of 100,000 rows into 10M | 670 (669 to 690) | 690 (625 to 727) | 1.03 |
| An `UPDATE` of 1% of 10M rows | 676 (643 to 711) | 684 (665 to 705) | 1.01 |
| An `INSERT` of one row | 122 (119 to 125) | 128 (127 to 142) | 1.05 |
| An export of 10M rows to one CSV file | 1103 (1085 to 1105) | 1253 (1197 to 1272) | 1.14 |

Only the last two differ by more than their ranges. The same method, with other statements, later gave:

| Milliseconds: median (range) | 31fb1c37 | 11c32130 | Ratio |
|---|---|---|---|
| The nightly job on 50M scans, without broadcasts | 2526 (2487 to 2531) | 2461 (2352 to 2634) | 0.97 |
| A sum of a named table of 1,000 rows (nine runs) | 91 (89 to 100) | 94 (91 to 103) | 1.03 |
| An `INSERT` of one row | 115 (109 to 119) | 129 (123 to 129) | 1.12 |
| A `MERGE` of 100,000 rows into 10M | 913 (871 to 921) | 885 (878 to 912) | 0.97 |
| An `UPDATE` of 1% of 10M rows | 893 (876 to 991) | 907 (902 to 1049) | 1.02 |
| An export of 10M rows to one CSV file | 1377 (1327 to 1595) | 1473 (1462 to 1533) | 1.07 |

Only the `INSERT` differs by more than its ranges, by 14 ms. Buckets were not timed, and a job there makes more requests than it did.

## Formats and protocols

| Change | What an upgrade needs |
|---|---|
| The job log has format 7, and each of its files is stored twice. Stored rows have checksums | Let the jobs end, and start on a fresh `--state` |
| Workers' messages and stages' plans have new fields and functions | Upgrade the coordinators and all workers together |
| Each commit has `txn` actions that name its job, and an abort is a commit that changes no row | Nothing. An id that committed before the upgrade is not known to its table, so do not retry one afterwards |
| Old versions' files are no longer deleted | [Run a `VACUUM`](../docs/tables.md#old-versions) now and then |
| A port without tokens serves only its owner and root | Give `--users` to share a cluster |
| CSV output tells NULL from empty text, and JSON has NaN as text | Check the programs that read them |
| `now()` and `to_timestamp` give microseconds, and a selected `s.k` is named `k` | Check each `COPY` that writes such a column without an alias or a cast |

### Since ea3462e

| Change | What an upgrade needs |
|---|---|
| The job log has format 8. Pinned files have other versions and checksums, and stages' plans differ | Let the jobs end, start on a fresh `--state`, and upgrade all processes together |
| Submissions and statuses have new fields | Upgrade the clients too |
| A live `COPY` keeps a hidden marker in its table's folder, and its commit names it in `reweaveMarker`. That and the check after the commit take about seven more requests, and one for each file | Let coordinators create and delete files there |
| Exit code 75 replaces 1 wherever a table cannot say that an id has not committed, and a cancel gives 75 until it is final | Ask again with the same id |
| The columns of an unnested struct are named `k`, not `t.s.k`, also in what a `COPY` writes | Check each such `COPY` that appends |
| A view follows a table or function that is replaced, and `\|\|` of lists treats NULL as DuckDB does | Check the scripts that rely on either |
| Results have plain strings where they had views or dictionaries | Check programs that test for those types |
| Spark's Julian dates are rebased, and files that `_spark_metadata` does not name are left out | Nothing. Such tables now read as in Spark |
| The Kubernetes manifest gives a coordinator 16 GiB | Make room for it |

Commits to tables whose logs are over 16 MiB now take turns. On more than 16 workers, a job that must fail may take two to ten minutes
longer to do so.

### Since ad0dabd

| Change | What an upgrade needs |
|---|---|
| The job log has format 9, and the history keeps a second copy of each failure in `jobs-copy/` | Let the jobs end, and the coordinator run for a minute more. The new one then takes over its `--state` |
| Workers have a new order, to check their disks, and stages' plans differ | Upgrade all processes together, and the clients too |
| A `COPY` that fails or is cancelled while its table is missing, denies access or is down is `unknown`, and exits with 75, where it exited with 1 | Mend the table's storage, and ask again with the same id |
| With under 128 MiB free on the disk of `--state`, a cluster refuses queries, and with an eighth of that, any job | Keep that much free |
| An inferred Parquet table fails on a file whose timestamps have a zone, if those of the sample have none | Declare the columns |
| A path with `..` straight after a `*`, or a symbolic link into another folder, is refused | Spell such paths out |
| Values that are bound in Flight SQL serve one run, even a refused one, and do not outlast a change of coordinator | A client other than ADBC or JDBC must bind them for each run, as those do |
| A `COPY` with a `--job-id` to a table outside all prefixes exits with 75, where it exited with 1 | Limit a scheduler's retries, or watch their errors |
| A job that was to make a table, and whose folder is deleted, stays `unknown`. One whose marker is gone stays `unknown` if the folder has no time of birth | Nothing. It ends once there is a table, or is forgotten after `--retention` |
| A cluster's `COPY` writes the job log once more, just before its commit, and again whenever it must read its table anew, and does not commit while `--state` cannot be written | Nothing |
| The commit that makes a table first puts a hidden file in its `_delta_log`, looks for its marker once more, and lists its folder once more | Nothing |
| A client whose current folder has been deleted exits with 2, whatever its script | Change to a folder that exists |
| More forms of CHECK constraint are refused, such as a `FLOAT` times an integer, or a cast of a text column to a date | Rewrite them as [the guide](../docs/tables.md) allows |
| Inferred types differ: CSV times with an offset are `TIMESTAMPTZ`, and `2027/1/25`, `2027-1-5` and `2027-01-04T23:30Z` are no longer text | Check queries of undeclared tables for `AT TIME ZONE 'UTC'`, which now shifts the other way, and for functions of text. Or declare the old types. A `COPY` into a table that has such a column as text fails until it is declared `VARCHAR` |
| A CSV header of another width than the declared columns, or one that looks like a row, is refused. So are a stray delimiter at the end of a line, and a `.gz` file without bytes | Mend such files. Set `has_header` to false if there is no header, or to true if it only looks like a row |
| Under the option `compression`, an empty file that is named like the data counts as truncated | Give a flag another ending, or start its name with `_` |
| A Parquet column of only NULLs has no say in an inferred type even if its file has no statistics. Planning then reads its pages, if the files' types differ | Check each `COPY` of such a folder, whose doubles may now be integers |
| In a CSV file whose lines end in a delimiter, that one no longer passes for an empty last field. A piece of a divided file that has an empty last field reads the file's first 256 KiB too | Mend such lines, or set `truncated_rows` |
| `IS NULL` opens each Delta file that has no bounds for the column in the log | Nothing |
| A commit says in `reweaveHasRead` whether its job read the table | Nothing |
| `SELECT k, *` gives `k` first and `k_1` later, and a lone subquery that is a key has another name | Check each `COPY` that writes such columns |
| A worker whose attempt is overtaken while it waits for a store gets no work for 30 s, even if the store was down for all | Nothing |
| A `COPY` that waits for its table lends its place, so more than `--max-running` jobs may run for a while | Nothing |
| A query needs up to 24 MiB on the disk of `--state`, beyond the last 128 MiB, however few its rows | Keep that much free for each query that runs, or they take turns |
| `an_integer * 100.0` is a decimal, a text column united with dates or times is text, and an `EXCEPT` or `INTERSECT` has the types of a `UNION` | Check each `COPY` that writes such columns. Cast such a union before you compute with its dates, and start a recursion with `::DOUBLE`. Cast such a decimal to `DOUBLE` too where it meets a `FLOAT`, or is the key of a `RANGE` with a finer offset |
| `trim`, `ltrim` and `rtrim` take off every kind of space, such as the no-break one | Write `trim(x, ' ')` where a key must match those that earlier jobs wrote |
| Java clients get unsigned integers in the next wider signed type, and other types for their parameters | Check programs that test for those types, or that bind `day - ?`, or integers of 2^53 or more in `id > ?` |
| Arithmetic in a CHECK constraint overflows where it does in Spark, as `10 * 1024 * 1024 * 1024` does | Write such a bound out, or cast to `BIGINT` |
| While no planner process can start, a job waits for a minute and exits with 1, where it exited with 2 at once | Nothing |
| `reweave jobs` and the web page's list fail while a record of the history cannot be read | Mend or delete the file that the error names |
| A local cluster is refused unless it may open 64 files and 5 for each worker | Raise `ulimit -Hn`, or give fewer `--workers` |
| A `REWEAVE_INSECURE` that is neither true nor false is refused, as is a token that is `admin`, or begins with `priority=` or `#` | Mend such settings first |
| A client holds up to eight parts of a query's rows, of about 4 MiB each, where it held four | Nothing |
| Rows that overflow only in a part of a constraint that they do not need, as in `a > 1000 OR a * 1000 < 5000`, take up to 5 µs each to check, which can make a `COPY` 20 to 50 times as slow | Cast the column to `BIGINT` in the constraint |

A cluster's `COPY` takes one more write of the job log, and one that fails takes more. Windows and aggregates that depend on the order of a
list's items take up to two more shuffles. `LEFT JOIN ... IS NULL` may read its right side twice. None of this has been timed by itself.
Any other outer join whose `WHERE` keeps only rows with a NULL may read each side up to four times, or store it.
`substr` is slower where its length is no literal.
A `COPY` that fails or is cancelled after a change of coordinator, or whose marker is gone, reads its table again before its end is shown.
A batch of the job log that has over 256 KiB takes about four more writes, and more on a slow store.
`last` beside `first` over a sorted subquery takes one more sort.
