# A placeholder became the name of a partition

**Showed.** `PARTITION (hub = ?)` without a value stored its rows under `$1`.

**Cause.** The clause made text of any value, so the plan had no placeholder to refuse.

**Fix.** It stays a placeholder. The clause also takes the forms in which numbers and dates are bound.

**Tests.** `test_a_placeholder_without_a_value_is_no_partition`, in `tests/warehouse/test_stored_values.py`.

**Found by** independent testing of the clients, at 31fb1c37.
