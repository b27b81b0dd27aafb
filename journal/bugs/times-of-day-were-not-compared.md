# A stored time of day could not be compared with a constant in a select list

**Showed.** "Cannot infer common argument type", for `SELECT opens < TIME '10:00'` or `WHERE NOT (opens < TIME '10:00')` on a Parquet file.

**Cause.** A `TIME` has nanoseconds, and most files' have microseconds. Our coercion brings them together, but in those places DataFusion asks
for the comparison's type before that has run.

**Fix.** The SQL planner casts both to nanoseconds. DataFusion does not ask it about `IS [NOT] DISTINCT FROM`, so that is first made
a binary operator in the syntax tree.

**Cost.** None.

**Tests.** `test_a_stored_time_of_day_is_compared_with_a_constant_anywhere` and the one after it, in `tests/input/test_exact_reading.py`.

**Found by** reviewing and testing the engine after 63ed452.
