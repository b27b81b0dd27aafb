# A name took another table's column for its case

**Showed.** Beside a file with the header `Id,Amount`, `SELECT i.amount ... ORDER BY amount` sorted by the other table's `amount`, and `DISTINCT ON (id)` kept one
row of many. `MERGE ... ON o.id = id` compared `o.id` with itself, and emptied the table. A `Hub` that `USING` shares lost to a third table's `hub`.

**Cause.** Columns were namesakes only if they were spelled alike, and a sort key was sought in any case only among aliases.

**Fix.** `Sides::level` takes the columns of different tables for namesakes in any case, so a shared one wins, and otherwise the name is ambiguous. `output_named` finds
a selected column in any case.

**Cost.** A query or a stored view that relied on the lower-case one is refused, as in DuckDB. Write its table, or quotes. `test_a_name_does_not_pass_over_the_column_that_is_spelled_just_so`
had asserted that choice, and now asserts the refusal.

**Open.** An alias still comes before an input column with a capital that has not been named yet, as in `QUALIFY`. `EXCLUDE`, and an outer query, still take the lower-case one of two. No fix was tried.

**Tests.** `test_in_every_clause`, `test_a_merge_does_not_delete_every_row_for_a_name_that_both_sides_have`. Expected to fail: `test_an_alias_does_not_hide_a_column_with_a_capital`.

**Found by** independent testing of SQL, at 5706267c.
