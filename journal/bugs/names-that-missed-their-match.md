# Columns that should have matched by name did not

**Showed.** `UNION BY NAME` made two columns of `max(id)`. In `SELECT t.k, o.*`, `o.k` kept the name if `o` had a call without an
alias. A `NATURAL JOIN` passed over the fields of an `unnest`, and over `Id` beside `id`, and gave every pair. `id IN (SELECT Id
FROM m)` read the outer row where `m` has `"Id"`. `AS "V" ... ORDER BY V` sorted by the input's `v`. With both sides' keys
selected, `USING (k) ORDER BY k` sorted by the first. `ORDER BY 'name'` sorted nothing, and nor did `ORDER BY ALL` over
`unnest(...)`. A window could be defined twice. A `WITH` query named `"public.u"` hid the table `public.u`. In a subquery's FROM, a name that an earlier
table there has was read from the outer row, where DuckDB reads that table.

**Cause.** Binding and DataFusion each had their own name for a column without an alias. And a name that found no match was
passed over, also where the user can only have meant one.

**Fix.** In a subquery, a view or a `BY NAME`, each expression is given its text as an alias, so there is one name. A `WITH` query
whose name DataFusion would misread or refuse is given another. Between two selected namesakes the input decides. The other
near misses are refused. So is the `unnest` of a struct in such a place, since only types tell its columns. Refusing just the
`NATURAL JOIN` over it was not enough: an alias hid it, and its fields were also missed by subqueries and by positions.
Most such structs [are now written out](an-unnested-struct-was-refused.md).

**Cost.** Those refusals, and that of a `NATURAL JOIN` without a shared column. Selected through a subquery or a view, `sum(v)` is
now named `sum(v)` and not `sum(t.v)`, also in the table that a COPY writes. The column of `FROM unnest(...)` is named `unnest`.

**Tests.** `test_columns_without_aliases_are_matched_as_in_duckdb` and the tests after it in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
