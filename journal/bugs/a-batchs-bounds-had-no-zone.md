# A batch's bounds had no zone

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as 38 of 48 rows, from a view whose `event_time` was in New York's zone.

**Cause.** [Typed bounds](a-batchs-bounds-were-text.md) had lost their offset. The source was cut at New York's midnight and the table at UTC's, so each batch deleted five hours of the one before.

**Fix.** They are `TIMESTAMPTZ`, in UTC.

**Cost.** None known.

**Tests.** `test_a_microbatch_keeps_the_rows_of_a_source_in_another_zone`.
