# After one try with a syntax error, `--retry-failed` never ran the id again

**Cause.** A job that failed before it had asked its table had no runs on record, so the earlier abort looked like a later cancel. [An earlier
fix](retry-failed-undid-a-cancel-elsewhere.md) caused that.

**Fix.** A retry's record starts with the runs that its request has counted.

**Test.** `test_retry_failed_runs_a_mended_script_after_a_try_with_a_typing_error`.

**Found by** independent testing of the core, at 50d8d599.
