# A `FLOAT` column rounded a constant

**Showed.** `VALUES (1e39)` stored infinity, and `16777217.0` stored 16777216. Yet `UPDATE t SET x = 0.1` failed.

**Cause.** For the sake of 0.1, a double was cast unchecked if its query scanned no table.

**Fix.** A constant becomes a `FLOAT` only if that one's shortest digits are the constant's. Any other is left to the writer's check. Each value is
traced by itself to see if it is a constant.

**Tests.** `test_a_float_column_stores_a_constant_exactly_or_refuses_it` and `test_a_float_column_takes_a_short_constant_in_any_statement`, in
`tests/warehouse/test_stored_values.py`.

**Found by** independent testing of the edits, at 31fb1c37.
