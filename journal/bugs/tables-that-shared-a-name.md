# Two tables of one name were taken for one

**Showed.** February had 31 days, because two calls of `generate_series` gave the same rows. A script's `orders` was
taken for the catalog's. `IF NOT EXISTS` hid the catalog's table, a relative path in a catalog's view read each client's
own file, and a view went on reading a table that had been replaced.

**Cause.** DataFusion compares scans by their table's name, and we run equal plans once. The other three were oversights
in `scope.rs`.

**Fix.** A series is scanned under a name with its arguments, and a table with an earlier namesake under a numbered one.
`IF NOT EXISTS` hides nothing. A path in the catalog starts from the coordinator's folder. A view
[reads what has replaced its table](a-view-kept-what-was-replaced.md).

**Cost.** EXPLAIN shows such a table as `orders (2)`.

**Tests.** `test_two_series_with_different_ends_are_different_tables`,
`test_a_view_never_reads_a_table_that_has_been_replaced` and the tests between them in `tests/sql/test_names.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
