# The name of a series meant an outer column

**Showed.** In `(SELECT count(*) FROM range(5) n WHERE n > 2)`, `n` was the outer row's if that had one, and was otherwise refused.

**Cause.** DataFusion names the column `value`. PostgreSQL names it for the alias, and DuckDB for the function.

**Fix.** Binding takes both of those for the column, where the same `FROM` has no other of that name.

**Cost.** None.

**Test.** `test_the_column_of_a_series_is_found_by_the_names_that_other_engines_give_it` in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
