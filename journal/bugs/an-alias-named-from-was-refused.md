# An alias named `from` was refused

**Showed.** `SELECT src AS from, dst AS to` was a syntax error once `SELECT *` was implied before a leading `FROM`. So were a list of
columns that begins with `from`, and `substring(x::TIMESTAMP WITH TIME ZONE::VARCHAR(30) FROM 1)`.

**Cause.** Any `FROM` after `AS` or a bracket was taken for the start of a query, and a field such as `s.union` for a keyword.

**Fix.** After `AS`, a query begins only in a declaration that has none yet. After an opening bracket a table must follow, and after a closing one
there must be a `WITH ... AS`. A word after a dot is a name, and a table's declaration is left alone.

**Cost.** None. A bare `from` that follows a bracket and comes before a word, as in `(from IS NULL)`, needs quotes, as in other engines.

**Tests.** `test_no_select_is_implied_where_no_query_begins` and `test_a_list_of_columns_may_begin_with_one_named_from` in
`tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
