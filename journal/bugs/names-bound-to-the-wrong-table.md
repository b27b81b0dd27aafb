# A name was read from the wrong table, or from the outer row

**Showed.** `orders JOIN archive.orders USING (id)` gave every pair. In a subquery, an ambiguous `pay`, an `ORDER BY id`
that meant the output, and a selected field's name were all read from the outer row. A `WITH` query's outer column was
read from the SELECT that used it. `DISTINCT ON (1)` kept one row, and `ORDER BY (1)` sorted nothing.

**Cause.** DataFusion looks names up as it plans. To it a bare table name equals that name in any schema, an ambiguous
name is an unknown one, and an outer column is known only by its table's name. We mended single forms in the syntax
without knowing what the names in them meant.

**Fix.** `desugar/columns.rs` and `desugar/sight.rs` bind every name first, and write it as `table.column`. Tables that
could be confused get aliases that differ, which are hidden again in the result. The keys of ORDER BY, GROUP BY and
DISTINCT ON are resolved against the SELECT's outputs in one place. Renaming every table that has a namesake further out
would be simpler, but would hide equal subplans from the stage planner, so a first walk finds those that matter.

**Cost.** The syntax is walked twice. An ambiguous name is refused where it used to be guessed, as is a sort key after a
UNION that is not in its result. A selected field `s.k` is now named `k` in the result, and not `t.s[k]`, which also
changes the column that a COPY without an alias writes.

**Tests.** `test_tables_of_one_name_in_two_schemas_are_told_apart`, `test_a_name_without_one_meaning_is_refused`,
`test_sort_keys_mean_what_they_do_in_duckdb` and their neighbours in `tests/sql/test_names.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
