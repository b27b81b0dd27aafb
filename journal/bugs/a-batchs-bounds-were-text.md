# A batch's bounds were text

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as a backfill that deleted the next day and doubled its own.

**Cause.** An `event_time` of text was compared with them by the alphabet.

**Fix.** They are timestamps, for the model's table and for its sources.

**Cost.** Text that is no time is an error.

**Tests.** `test_a_backfill_replaces_its_own_day_if_the_event_time_is_text`, `test_a_batch_finds_the_rows_of_a_source_whose_event_time_is_text`.
