# `IS NULL` skipped a Delta file whose NULLs nobody had counted

**Showed.** `WHERE x IS NULL` found no row in a table that `deltalake` had written or converted from Parquet without statistics for `x`, as pyarrow's
`INT96` times are. A `CASE` over all rows found them.

**Cause.** For such a column `deltalake` logs a `nullCount` of 0 and no bounds. We trusted the count.

**Fix.** A count of 0 is used only if the file has a least value for that column too.

**Cost.** `IS NULL` opens the files whose writer gave a column a true count but no bounds, as some do for Booleans and bytes. Their footers still skip the rows.

**Tests.** `test_nulls_that_deltalake_did_not_count_are_found` in `tests/input/test_delta_input.py`.

**Found by** comparing filters on other writers' tables, at 441de95.
