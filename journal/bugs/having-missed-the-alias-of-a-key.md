# HAVING missed the alias of a key

**Showed.** `SELECT upper(s) AS s ... GROUP BY 1 HAVING s = 'A'` was refused, because `s` is not a key.

**Cause.** The name meant the input's column, unless the alias was that of an aggregate and no key used that column.

**Fix.** Each use is decided alone. Inside an aggregate or a key the name means the input's column. Elsewhere that would be an
error, so it means the alias, as in DuckDB.

**Cost.** None.

**Tests.** `test_a_name_in_having_means_an_alias_unless_the_input_is_a_key` and
`test_a_key_that_is_repeated_in_having_reads_the_input` in `tests/test_names.py`.
