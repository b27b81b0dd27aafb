# A user's column took the name of one of ours

**How it showed.** A user with only the `UPDATE` grant ran a `MERGE` whose source had a column `__reweave_in_source` of NULLs. It inserted rows into another's table.

**Why.** A `MERGE` marks its source's rows with a column, and finds that again by its name. The user's column of the same name won, so a row of the source passed for one
that was only in the table. Some thirty other names were found in the same way, from `__reweave_place` to `__side_0`.

**The fix.** Each of them now contains `__ǂ`, and [a script or a column that contains it is refused](../../crates/sql/src/own_names.rs). Struct fields and quoted texts count, since
`unnest` and `named_struct` make names of them. The `MERGE` also asks whether such a row has a place in the table.

**What lost.** Refusing `__reweave_` would have closed a stored table that has such a column, and left the names without that prefix. A Unicode noncharacter is no letter, so each of
our templates of SQL would have needed quotes. An invisible letter would have made plans unreadable. `ǂ` is a letter without case, and shows.

**Left.** DataFusion has names of its own. `__common_expr_1` and `__scalar_sq_1` change no answer, and a `ROLLUP` by a column `__grouping_id` is refused.

**Tests.** [test_own_names.py](../../tests/sql/test_own_names.py).
