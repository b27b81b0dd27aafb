# `trim` kept a no-break space

**Showed.** `WHERE trim(city) = 'Leeds'` counted one row where DuckDB counts three. The others had a no-break space, as spreadsheets export it, or U+3000.

**Cause.** DataFusion's `trim`, `ltrim` and `rtrim` take off only plain spaces, and DuckDB's all 17 of Unicode's space separators.

**Fix.** Where no characters are given, ours hand those 17 to DataFusion's. A CHECK constraint means what it does in Spark, so there a plain space is given.

**Cost.** Text with such a space at its end is trimmed otherwise than before, and than in Spark or PostgreSQL. `trim(x, ' ')` gives the old result.
The shortcut for plain spaces is no longer taken, which was not timed.

**Tests.** The cases of `trim` in `test_a_constant_and_a_column_give_what_duckdb_does`, in `tests/sql/test_corners.py`, and in
`test_a_constraint_means_what_it_does_in_spark`, in `tests/output/test_delta_output.py`.

**Found by** the testing of an analyst's work, comparing queries with DuckDB.
