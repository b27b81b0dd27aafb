# A `VACUUM` misread the retention

**Showed** as lost versions with `interval 1 week 3 days`, which counted as a week, and as a refusal of `30 days`.

**Cause.** `VACUUM` and `RESTORE` used the library's parser. Only checkpoints used ours.

**Fix.** `log/retention.rs` is the one reading. `RETAIN ... FORCE` no longer needs the property at all.

**Cost.** None.

**Tests.** `test_a_vacuum_keeps_a_retention_that_has_two_units`, `test_a_table_whose_retention_is_30_days_can_be_restored_and_vacuumed`.

**Found by** independent testing of the edits, at 31fb1c37.
