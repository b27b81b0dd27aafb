# A retry's post-hook read a stage that had changed

**Showed.** A model's rows were committed, and its post-hook failed. In the retry, that hook read what another model's pre-hook had
staged since.

**Cause.** The pre-hooks of a committed model were left out without the check that their effects still stand.

**Fix.** They are looked up in their tables' histories, and get the same check.

**Cost.** One history for each such hook. A retry is also refused where the hook that is left does not need the changed table.

**Tests.** In `tests/dbt_adapter/test_retried_like_calm.py`: `test_a_retrys_post_hook_does_not_read_the_stage_of_another_model`, and
the one before it.

**Found by** independent testing of the clients, at 50d8d599.
