# A small query that had lost its worker was passed over for ever

**Showed.** An urgent job ran, and a stream of small queries kept the express lane in use. Over 300 of those overtook one whose worker
had been killed.

**Cause.** The lane takes no rerun, yet its job still gave way in every other slot, as if the lane would serve it.

**Fix.** Only a task that the lane admits gives way.

**Tests.** `test_a_small_query_that_has_lost_its_worker_is_not_passed_over_for_ever` in `tests/sharing/test_neighbouring_jobs.py`.

**Found by** independent testing of the core, at 31fb1c37.
