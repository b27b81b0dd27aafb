# Everyday clauses were refused

**Showed.** A table with a `PRIMARY KEY`, `* EXCLUDE (k)` of a name that two tables have, `* EXCLUDE (o.k)`, a `ROLLUP` that
repeats or joins keys, and a view of a join's `*` were refused. `GROUP BY ALL` failed beside a window, and gave no total if
only `HAVING` had an aggregate.

**Cause.** Keys were refused because nothing checks them, though no answer depends on them. The rest are DataFusion's limits.

**Fix.** Keys are dropped from the declaration. So is a `DEFAULT` that no row can need: NULL, or any in a CSV table whose lines must be
whole. Another default stays refused, since a row without the column would be NULL. Such a `*` is written out for each table, and
such a `ROLLUP` as its sets. A view numbers its repeated names, as a subquery does.

**Cost.** None.

**Tests.** `test_keys_and_defaults_that_change_no_answer_are_accepted`,
`test_exclude_drops_a_name_from_both_joined_tables_or_from_one`, `test_a_rollup_may_repeat_a_key_or_join_two` and
`test_group_by_all_takes_no_window_and_sees_an_aggregate_in_having` in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
