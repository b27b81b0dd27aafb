# A sampling stage met rows that a LIMIT had left out

**Showed.** A cast of `(FROM t LIMIT 5)` failed on a later row of `t`, if a union with a large table was then sorted.

**Cause.** A sampling stage runs smaller copies of tasks. The copy of a task with a limit read the middle of its file, and passed
the first five rows of that.

**Fix.** The one task that applies a limit is sampled whole.

**Cost.** None that can be measured.

**Tests.** `test_a_sampling_stage_sees_no_row_that_a_limit_leaves_out` in `tests/sql/test_excluded_rows.py`.

**Found by** reviewing and testing the engine after 63ed452.
