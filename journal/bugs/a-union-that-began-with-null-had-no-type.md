# A UNION that began with a bare NULL had no type

**Showed.** Over `SELECT NULL AS v UNION ALL SELECT ...`, these failed: `len(v)`, `v @> [1]`, `v[key]`, `v || 1`, an interval times 2, and
a date plus hours.

**Cause.** DataFusion plans the query around a UNION with the types of its first branch, and chooses operators and functions by them.

**Fix.** As a table is read, such a column gets the type of the first branch that has one. If the UNION is a scalar or
`LATERAL` subquery, it still has none until coercion.

At first that missed branches of different types, and `UNION BY NAME`. And `sum`, `avg` and `bit_or` failed for a column of bare NULLs,
which they now take for integers. Then text before a date made the column text, so a date or a time now goes before text.

**Cost.** None to speak of.

**Tests.** `test_a_union_that_starts_with_a_bare_null_has_the_type_of_the_rest` and the two after it, in `tests/sql/test_corners.py`.

**Found by** comparing with DuckDB, and text before a date by the testing of the fixes to SQL.
