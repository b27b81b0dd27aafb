# A killed Spark's draft failed an append

**Showed** as exit code 75 after 12 s, and then a failed job.

**Cause.** [Giving way to a draft](spark-wrote-over-a-commit.md) counted as a refusal, with which a job has less patience than a draft lives.

**Fix.** It counts as an outage, so the job waits, for a minute at most.

**Test.** `test_an_append_outlasts_the_fresh_draft_of_a_killed_spark`.

**Found by** independent testing of the fixes to tables, after 50d8d599.
