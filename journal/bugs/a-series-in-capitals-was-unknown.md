# A series in capitals was unknown

**Showed.** `FROM GENERATE_SERIES(1, 3)` and `FROM RANGE(3)` were refused: "there is no table function named GENERATE_SERIES".

**Cause.** DataFusion asks for a table function by its name as it was written, where it folds the names of other functions.

**Fix.** The name is put in lower case before it is looked up (`scope.rs`).

**Cost.** None.

**Test.** `test_a_series_may_be_written_in_capitals` in `tests/sql/test_names.py`.

**Found by** comparing with DuckDB.
