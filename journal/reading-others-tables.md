# Reading tables that others wrote

Spark and Databricks commonly write deletion vectors and column mapping, which Reweave refused. A lookup of one key also
opened every file's footer. The tables in `tests/spark` were written by Spark 4.2 with Delta 4.4, with Spark's own answers.

**Our Parquet reader or the kernel's.** The kernel can read a table whole, mapping and vectors included. But its reader
cannot divide a file between tasks, keep to a task's memory or download ahead. So we take from it what has a format of its
own: the replay of the log, the decoding of a vector, and the search for a version by time. That search is the kernel's
and not `deltalake`'s, which answers a time before the first commit with that commit.

**Column mapping renames the file, not the table.** The obvious way is to give the scan a second schema of physical names.
Pruning, sampling and casts would then each need to know of both, and it cannot serve mapping by id. We rename a file's
fields when its footer is read, so nothing else changed. A dropped column gets a name that matches nothing.

**Files are skipped when the job is prepared.** Statistics are several times the size of a file's other facts. Kept in the
pinned table, they would go into the job log, and be parsed each time the planner looked at a scan. Instead the optimized
plan's filters narrow each Delta table once, and only the files that are left are logged, or sampled for their sizes. The
kernel could skip too, but needs its own kind of predicate and a second replay. We use the same pruning as for row groups,
which goes only through casts that keep order.

**Statistics are not all bounds.** Timestamps are cut to milliseconds. A text's maximum is cut to a prefix, which old
versions of Spark end with U+FFFD, less than any emoji. We raise both. Floats may lack NaN and decimals may have been
through a float, so we do not use theirs. What we write errs the other way: maxima are rounded up, and a column with a NaN
has no bounds. That was not enough: `tests/spark/read_ours.py` showed that Spark and DuckDB both missed a NaN under
`ratio > 1`, because the Parquet footer's bounds leave it out too. Floats now have no statistics in the footer.

A lookup of one key in a table of 50,000 files takes 0.3 to 0.6 s on a busy machine, and opens one of them.

## The size of the output

The nycflights13 table was 1.76 times the size of DuckDB's Parquet, because only texts had dictionaries. That had been
chosen for speed. Sizes are against DuckDB's file, with the CPU seconds of the whole `COPY`, three alternating runs each on a
busy machine, with the switch that 866044e has for it. *Mixed* is 3 million rows of random numbers, hashes and times.

| Numbers have | flights | TPC-H `lineitem`, scale 0.5 | Mixed |
|---|---|---|---|
| No dictionary, Snappy (before) | 1.76 | 1.32, 2.5 to 3.5 s | 1.03, 1.7 to 2.1 s |
| A dictionary of 1 MiB, Snappy | 0.98 | 1.04, 3.0 to 3.5 s | 1.09, 2.7 to 3.1 s |
| A dictionary of 64 KiB, Snappy | 0.98 | 1.01, 2.5 to 3.1 s | 1.01, 1.8 to 2.0 s |
| No dictionary, zstd | 1.09 | 0.83, 3.0 s | 0.63, 1.9 to 2.0 s |
| A dictionary of 64 KiB, zstd | 0.91 | 0.75, 2.8 s | 0.62, 1.9 s |

So it was not dictionaries that were slow, but filling a large one only to abandon it. We chose Snappy and 256 KiB, which
holds as many numbers as DuckDB's dictionaries do. zstd is a quarter to two fifths smaller for a tenth more CPU. We passed
it over without measuring its memory: the library keeps a zstd context for each open column, outside a task's budget.

In a small file a dictionary never fills, and so only adds to columns of unique values: `late-scans.sql` wrote 3.1 MB in
place of 2.6. A column whose first batch hardly repeats now gets none. The three tables are then at 0.97, 1.02 and 1.01.

A task's rows used to become a file each time they filled a twelfth of its memory. The file now stays open while rows of
its partition come. Tasks that would write under 8 MiB each, or under 64 MiB together, are first gathered by one more
stage, in order. Gathering every output would give better files, but would shuffle a large one once more.

That rule still gave `late-scans.sql` 21 files for 48,000 rows, since the planner's estimate takes a filter to keep
everything. So rows that pass a filter in the last stage are always gathered, which costs in proportion to what is kept. For
that job the CPU is the same, 4.5 s, and there is one file. The worst case is a plain copy whose filter keeps nearly all:
`lineitem` then takes 3.8 s of CPU in place of 2.7. A sampling stage could tell the two apart, but every job would pay for it.
