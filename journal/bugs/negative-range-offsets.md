# A RANGE frame took a negative offset, which its summaries did not cover

**Showed.** `RANGE BETWEEN INTERVAL '-3 days' PRECEDING AND ...` was answered, where PostgreSQL and DuckDB refuse it. So was an
offset of `1e400`. With a split key, the answer differed from that for the whole key.

**Cause.** DataFusion checks only the offsets of `ROWS` and `GROUPS`. A piece's summary keeps apart the rows on the side that a
bound's word names, so with a split key such a frame ended among rows that had been collapsed.

**Fix.** An offset that is negative or not finite is refused. An interval goes by its length.

**Cost.** That refusal.

**Tests.** `test_a_negative_or_endless_offset_is_refused` in `tests/sql/test_window_frames.py`.

**Found by** reviewing and testing the engine after 63ed452.
