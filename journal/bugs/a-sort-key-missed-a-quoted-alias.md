# A sort key missed an alias in quotes

**Showed.** `SELECT -total AS "Total" ... ORDER BY total` sorted by the input's column, where DuckDB sorts by the alias. After a
`UNION`, even `ORDER BY Total` did not find it.

**Cause.** A key was folded to lower case, unless it was spelled exactly as an alias of the same SELECT.

**Fix.** A bare key without quotes that no alias matches exactly means the one that it matches in any case. Two of those are an error.

**Cost.** PostgreSQL takes the input's column there. `ORDER BY t.total` still does.

**Test.** `test_a_sort_key_without_quotes_means_an_alias_in_any_case` in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
