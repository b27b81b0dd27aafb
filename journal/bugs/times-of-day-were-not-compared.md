# A stored time of day could not be compared with a constant in a select list

**Showed.** "Cannot infer common argument type", for `SELECT opens < TIME '10:00'` or `WHERE NOT (opens < TIME '10:00')` on a Parquet file.

**Cause.** A `TIME` has nanoseconds, and most files' have microseconds. Our coercion brings them together, but in those places DataFusion asks
for the comparison's type before that has run.

**Fix.** The SQL planner casts both to nanoseconds. It is not asked about `IS DISTINCT FROM`, which is a known issue.

**Cost.** None.

**Tests.** `test_a_stored_time_of_day_is_compared_with_a_constant_anywhere` in `tests/test_exact_reading.py`.
