# Dates that Spark wrote in the Julian calendar were days off

**Showed.** `0001-01-01` in a Parquet file from Spark 2, or from a later one in its `LEGACY` mode, was read as `0000-12-30`, and a filter
for it found no row.

**Cause.** Those writers count days before October 1582 in the Julian calendar. Only notes in the footer say so, and nothing read them.

**Fix.** [Such values](../../crates/tables/src/columnar/julian.rs), and their statistics, are rebased as Spark does it in UTC. If the file names
another zone, a time before 1900 is refused, since its meaning depends on the writer's tables of zones.

That fix alone cost rows. `deltalake` converts such files to a Delta table by copying their footers' bounds into the log, so a filter for
`0001-01-01` skipped the file whose bounds said `0000-12-30`. The log does not say which calendar a bound is in. So a least value before
15 October 1582 is now taken for unknown, and a greatest one for that day.

**Cost.** A Delta table's files are not skipped by such early bounds. The dates and times of such a file are copied once more, and their Bloom filters are not used. DuckDB and pyarrow do not rebase,
so they give other days than Spark and Reweave do.

**Tests.** In `tests/input/test_exact_reading.py`, `test_the_julian_dates_of_spark_keep_their_names` and the three after it. Their files are written
by pyarrow, with Spark's notes. Files from Spark 3.5.3 itself were compared once with what it reads from them: 110,000 dates and times from the
year 1 on, plain and nested, in both modes, in two zones and in all three types of timestamp. None differed, apart from the refusal above.

**Found by** reviewing and testing the engine after 63ed452.
