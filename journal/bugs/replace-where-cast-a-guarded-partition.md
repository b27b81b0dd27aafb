# `replace_where` cast a partition that its guard excluded

**Showed.** `day <> 'unknown' AND CAST(day AS DATE) >= ...` worked after `WHERE`, but failed a load at its commit.

**Cause.** Both sides of an `AND` are computed for a whole batch. The check of new rows made up for that by halving a batch that fails, and the choice of partitions did not.

**Fix.** Both use one function, which halves.

**Cost.** Such a partition is evaluated by itself.

**Tests.** `test_replace_where_does_not_cast_a_partition_that_its_guard_excludes` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
