# A `PARTITION` clause rounded its value

**Showed.** `PARTITION (rate = 0.125)` stored 0.13 in a `DECIMAL(3, 2)`.

**Cause.** The value's text went through a plain `CAST`, before the writer's check.

**Fix.** `stored.rs` has the casts that come before the writer, and checks each of them.

**Tests.** `test_a_partition_clause_does_not_round_its_value` and `test_a_partition_clause_takes_bound_values_and_cuts_none`, in
`tests/warehouse/test_stored_values.py`.

**Found by** independent testing of the edits, at 31fb1c37.
