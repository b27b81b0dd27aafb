# More zones went by their clocks

**Showed.** `11:00:00+05`, `11:00 (+05:00)` and `11:00:00+05:00[Asia/Karachi]` were ordered without their offsets. So were `EST` and `PST` after an empty sample.

**Cause.** An offset was a tail only after `GMT` or `UTC`, and only a sample with a tail gave a column the readings for tails.

**Fix.** Any offset that no reading takes is a tail, but for a bare minus after minutes, since `09:30-11:00` is a range. An empty sample gives those readings too.

**Cost.** The order of a column with an empty sample is checked in five readings, where it had three.

**Tests.** `test_more_times_with_offsets_are_not_ordered_by_their_clocks`, `test_zones_that_come_after_an_empty_sample_are_not_ordered_by_their_clocks` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
