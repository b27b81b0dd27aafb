# A worker's own pause was taken for a hang of `--overflow`

**Showed.** A worker was paused for 20 s as it read saved outputs. Six sound ones were declared lost, and redone.

**Cause.** The 20 s that a request may take were counted by the clock, which ran on during the pause.

**Fix.** They are counted in waits of a second, of which a pause takes only one.

**Tests.** `test_a_pause_of_20_seconds_loses_no_saved_output` in `tests/recovery/test_jobs_end.py`.

**Found by** independent testing of the core, at 31fb1c37.
