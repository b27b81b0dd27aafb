# A NULL struct hid a field that was NOT NULL

**Showed.** An `INSERT` stored such a row, which Spark refuses. Spark's `UPDATE` and `OPTIMIZE` of the table then failed.

**Cause.** The check was left to Arrow, which allows a NULL under a NULL.

**Fix.** The writer refuses it, outside lists and maps. A `DELETE` and an `OPTIMIZE` keep such rows if the table has them.

**Cost.** The rule holds also for a table whose other writers allow such rows. An `UPDATE` or a `MERGE` fails if it would keep one in a file that it
rewrites.

**Tests.** `test_a_null_struct_does_not_get_past_the_not_null_of_its_field`, in `tests/output/test_sparks_rules.py`.

**Found by** independent testing of the clients and connectors, at 31fb1c37.
