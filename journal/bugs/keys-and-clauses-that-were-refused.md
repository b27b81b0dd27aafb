# More everyday keys and clauses were refused

**Showed.** `FROM t WHERE ...`, and so `EXISTS (FROM t WHERE ...)`. `ROLLUP ((n / 10) * 10)`. A sort by a column that is not selected, beside an
`unnest`. `DISTINCT ON (k) ... ORDER BY v`. `ORDER BY ALL` after a `UNION`. An alias that names only the first columns of its table.

**Cause.** The first two are limits of the parser, and the rest of DataFusion's planner.

**Fix.** `SELECT *` is put before such a `FROM`, and brackets around such a key. The sort's keys are selected, and a SELECT around
hides them. Under it, the keys of a `DISTINCT ON` lead the order. A short list of names is filled up.

**Cost.** None.

**Tests.** `test_a_query_that_begins_with_from_may_have_other_clauses`, `test_a_key_of_a_rollup_may_begin_with_a_bracket` and
`test_sort_keys_and_lists_of_names_that_duckdb_takes_are_answered` in `tests/sql/test_names.py`.

**Later.** A column that is selected under an alias was moved too, so `SELECT id AS n, unnest(l) AS item ... ORDER BY id + item` was
refused. It now stays, and the last of those tests has that query.

**Found by** reviewing and testing the engine after 63ed452.
