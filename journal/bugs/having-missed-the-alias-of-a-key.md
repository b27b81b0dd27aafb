# HAVING missed the alias of a key

**Showed.** `SELECT upper(s) AS s ... GROUP BY 1 HAVING s = 'A'` was refused, because `s` is not a key.

**Cause.** The name meant the input's column, unless the alias was that of an aggregate and no key used that column.

**Fix.** Each use is decided alone. Inside an aggregate or a key the name means the input's column. Elsewhere that would be an
error, so it means the alias, as in DuckDB.

A review found two gaps. Of two aggregates with one alias it took the first, and DuckDB the last, so that name is now ambiguous. And a key
that was repeated with other brackets was not recognized, so its names meant the aliases.

**Cost.** None.

**Tests.** `test_a_name_in_having_means_an_alias_unless_the_input_is_a_key` and
`test_a_key_that_is_repeated_in_having_reads_the_input` in `tests/sql/test_names.py`, with
`test_having_takes_neither_of_two_aggregates_with_one_alias` and the one after it.

**Found by** reading the first fix, as far as the two gaps go.
How the first case was found was not recorded.
