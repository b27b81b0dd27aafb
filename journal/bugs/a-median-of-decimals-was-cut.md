# A median of decimals was cut to their scale

**Showed.** The median of 0.01 and 0.02 was 0.01. DuckDB does the same, but PostgreSQL and Spark give 0.015, and so did our `avg`.

**Cause.** DataFusion's `median` has the type of its argument.

**Fix.** Decimals get one more place before their median is taken, so it is exact, in groups and in windows.

**Cost.** The result's type has one more place, so a median that ends in that 5 no longer fits a Delta column of the old type, and must
be rounded. A type of 38 digits has one less before its point, and a value that needs it fails the job.

**Tests.** `test_a_median_of_decimals_is_not_cut_to_their_scale` in `tests/sql/test_dialect.py`, and `test_a_column_keeps_its_digits`
in `tests/sql/test_corners.py`.

**Found by** reviewing and testing the engine after 63ed452.
