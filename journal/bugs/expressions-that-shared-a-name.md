# Different expressions shared a name, and so a value

**Showed.** Two calls of `unnest` that differed in a cast gave the same values. ORDER BY took a similar group key for
its own. Different keys and filters were refused as duplicates. A later branch of a UNION sorted by an item that had
been named after the first branch's column, and `SELECT DISTINCT dst, src` came out of a union as `src, dst`.

**Cause.** DataFusion finds a computed column by a name that leaves out casts, brackets and subqueries, and a union's
columns by the first branch's names. Our fixes listed the places where that had been seen, and compared expressions as
they were written.

**Fix.** After binding, `fixes/duplicate_names.rs` collects every part of a SELECT that DataFusion names. Where two
different parts would share a name, each expression of that name is wrapped in a marker with a unique one. A name
computed from the marker's argument changed under coercion, which broke grouping sets, so it is settled first. The items
of a later branch get aliases, and the optimizer gives each branch the union's names.

At first that missed a subquery beside something that has the name of its column, which is DataFusion's name for the subquery. So
`ORDER BY count(*)` sorted by the key `(SELECT count(*) ...)`. A key with a subquery is now always wrapped, and so is one of several unnested lists.
The marker also hid that `ORDER BY (SELECT NULL)` is no order, so that a sorted subquery's was lost.

**Cost.** A clashing item without an alias is named in full in the result, as `CAST(t.v AS Utf8)` or `(<subquery>)`.

**Tests.** `test_a_union_matches_columns_by_position`,
`test_two_unnests_that_differ_in_a_cast_or_in_brackets_give_their_own_values`,
`test_colliding_names_mean_what_they_do_in_duckdb` and their neighbours in `tests/sql/test_names.py`, and
`test_a_subquery_is_not_taken_for_what_has_the_name_of_its_column` and the one after it.

**Found by** the testing of SQL, as to the subqueries. The rest came from a review of the code.
