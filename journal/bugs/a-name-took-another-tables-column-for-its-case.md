# A name took another table's column for its case

**Showed.** Beside a file with the header `Id,Amount`, `SELECT i.amount ... ORDER BY amount` sorted by the other table's `amount`, and `DISTINCT ON (id)` kept one
row of many. `MERGE ... ON o.id = id` compared `o.id` with itself, and emptied the table. A `Hub` that `USING` shares lost to a third table's `hub`.

**Cause.** Columns were namesakes only if they were spelled alike, and a sort key was sought in any case only among aliases.

**Fix.** `Sides::level` takes the columns of different tables for namesakes in any case, so a shared one wins, and otherwise the name is ambiguous. `output_named` finds
a selected column in any case.

**Cost.** A query or a stored view that relied on the lower-case one is refused, as in DuckDB. Write its table, or quotes. `test_a_name_does_not_pass_over_the_column_that_is_spelled_just_so`
had asserted that choice, and now asserts the refusal.

**Left open in 0.1.0.** An alias still comes before an input column with a capital that has not been named yet, as in `QUALIFY`. `EXCLUDE` over a join takes the lower-case one of two. So does a query
over a subquery that gives both, in any clause: after a `LEFT JOIN` of `Id` with `id`, a further `JOIN ... USING (Id)` goes by the right side's key, and loses the unmatched rows.

**Tried, and undone.** To give DuckDB's answer would silently change that of 31fb1c37, whose guide says that lower case comes first. So these names were refused as ambiguous
(db05cc92, 657aa625). But in 31fb1c37 a name without quotes had only that meaning, and lower-case aliases beside quoted columns were the natural style. Independent testing found its
stored views broken, and plain queries refused, such as `GROUP BY 1 HAVING status = 'big'` and `EXCLUDE (id)` for a join's second key. The refusal was narrowed for the keys of inner joins (1a0062e4), and
then for stored views and for groupings. It still refused that release's scripts, and its views when they were made again, as dbt does on each run. The text of a query does not tell
which of the two its author meant, so all of it was undone. Only `EXCLUDE (t.amount)` stays, which now finds that table's `Amount`.

**Mended in 0.2.0.** Stored views now have a mark of their dialect, so the refusal is back for all other text (`desugar/two_cases.rs`). It is plainer than the first: a table with a name
in two cases needs quotes, however it came by them. An alias passes only where a grouping leaves no other meaning, or as the key that is computed from its own column in quotes.

**Tests.** `test_in_every_clause`, `test_a_merge_does_not_delete_every_row_for_a_name_that_both_sides_have`, `test_a_name_with_two_meanings_is_refused_and_quotes_choose_one`,
`test_a_name_that_can_have_only_one_meaning_needs_no_quotes`.

**Found by** independent testing of SQL, at 5706267c.
