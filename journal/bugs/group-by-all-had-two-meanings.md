# `GROUP BY ALL` had two meanings

**Showed.** With its only aggregate in `ORDER BY`, a total of no rows had no row. With a window, and with a `*` or without an aggregate, the job failed.

**Cause.** We chose the keys only where the SELECT list had no `*` and an aggregate was in sight. Otherwise DataFusion did, and took constants and windows too.

**Fix.** We always choose them.

**Cost.** None.

**Test.** `test_group_by_all_does_not_depend_on_where_the_aggregate_or_a_star_stands` in `tests/sql/test_names.py`.

**Later.** A constant that `REPLACE` put into a `*` was still a key, so a total of no rows was missing. It is left out like any other
(`test_group_by_all_takes_no_constant_from_a_star`).

**Found by** reviewing and testing the engine after 63ed452.
