# A UNION that began with a bare NULL had no type

**Showed.** Over `SELECT NULL AS v UNION ALL SELECT ...`, these failed: `len(v)`, `v @> [1]`, `v[key]`, `v || 1`, an interval times 2, and
a date plus hours.

**Cause.** DataFusion plans the query around a UNION with the types of its first branch, and chooses operators and functions by them.

**Fix.** As a table is read, such a column gets the type on which the other branches agree. If they differ, or the UNION is a scalar or
`LATERAL` subquery, it still has none until coercion.

**Cost.** None to speak of.

**Tests.** `test_a_union_that_starts_with_a_bare_null_has_the_type_of_the_rest`, in `tests/test_corners.py`.
