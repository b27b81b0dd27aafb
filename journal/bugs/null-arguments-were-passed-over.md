# `||` of lists and `regexp_like` passed over a NULL

**Showed.** `tags || ['new']` was `[new]` for NULL tags, where SQL, DuckDB and Spark give NULL. `[1] || NULL` was `[1, NULL]`. `regexp_like`
took NULL flags for none.

**Cause.** DataFusion plans `||` as `list_concat`, which is meant to pass over a NULL, and takes a bare NULL for an item.

**Fix.** A wrapper makes the result NULL wherever an argument is.

**Cost.** A script that relied on PostgreSQL's meaning of `||` must now write `list_concat`.

**Tests.** `test_a_constant_and_a_column_give_what_duckdb_does` and `test_a_column_keeps_its_digits`, in `tests/sql/test_corners.py`.

**Found by** reviewing and testing the engine after 63ed452.
