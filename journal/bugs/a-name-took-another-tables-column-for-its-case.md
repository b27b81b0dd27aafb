# A name took another table's column for its case

**Showed.** Beside a file with the header `Id,Amount`, `SELECT i.amount ... ORDER BY amount` sorted by the other table's `amount`, and `DISTINCT ON (id)` kept one
row of many. `MERGE ... ON o.id = id` compared `o.id` with itself, and emptied the table. A `Hub` that `USING` shares lost to a third table's `hub`.

**Cause.** Columns were namesakes only if they were spelled alike, and a sort key was sought in any case only among aliases.

**Fix.** `Sides::level` takes the columns of different tables for namesakes in any case, so a shared one wins, and otherwise the name is ambiguous. `output_named` finds
a selected column in any case.

**Cost.** A query or a stored view that relied on the lower-case one is refused, as in DuckDB. Write its table, or quotes. `test_a_name_does_not_pass_over_the_column_that_is_spelled_just_so`
had asserted that choice, and now asserts the refusal.

**Aliases.** `rate AS amount` also came before an input column `Amount`, as in `QUALIFY`. `EXCLUDE` over a join, and a query over `(SELECT *, upper(hub) AS hub ...)` or over a join's `*`, took the lower-case
one of two. These are now refused as ambiguous. To give DuckDB's answer would have silently changed that of 31fb1c37, whose guide says that lower case comes first. For the same reason
that rule stays for an alias that is computed from the column in quotes, for a view's columns, and where a grouping leaves only the alias.

**Tests.** `test_in_every_clause`, `test_a_merge_does_not_delete_every_row_for_a_name_that_both_sides_have`, `test_an_alias_does_not_hide_a_column_with_a_capital`, `test_such_a_name_is_found_where_it_has_one_meaning`.

**Found by** independent testing of SQL, at 5706267c.
