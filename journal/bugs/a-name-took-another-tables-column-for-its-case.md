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

**Later.** Independent testing of those refusals found that they went too far, and not far enough:

- They broke views that 31fb1c37 had stored. A stored view now takes the name in lower case, and `CREATE VIEW` also tries its query as a script, where it is refused
  (`test_lower_case_still_comes_first_in_a_view_that_was_stored`). That plans a new view once more.
- An alias was refused after `GROUP BY 1`, though its column was no key and could not be meant. So was a key that a `WHERE`, a join in brackets or a chain of joins equates.
- `USING`, a bare `ORDER BY` and `DISTINCT ON` still took the later column of a subquery, and are now refused.

**Open.** `EXCLUDE` and `REPLACE` over such a subquery take the later column, as they did in 31fb1c37. That is the usual way to drop it, so no refusal was tried.
Expected to fail: `test_exclude_does_not_take_the_later_of_a_subquerys_two_columns`.

**Found by** independent testing of SQL, at 5706267c.
