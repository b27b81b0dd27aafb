# A job stayed `unknown` for days, since its table had gained a feature

**Cause.** No abort may be committed under a writer feature that Reweave does not know, and without an abort no failure is told.

**Fix.** The run's gate decides, as where there is no table. The failure is told once a reading after the gate still shows the feature, and no commit.
A try that had passed the gate can then land only after a new protocol, so a try that meets one now reads the table afresh. The model has no such scene.

**Cost.** A commit that races a change of protocol reads its table once more.

**What is left.** A table that was made anew, refuses all writes, cannot be read or has a full log can take no abort of either kind, so
[exit code 1 would be a guess](../one-verdict.md#two-answers-of-31a55ce-that-cannot-be-had).

**Tests.** `test_a_job_ends_although_its_table_has_gained_an_unknown_feature`, `test_a_replaced_coordinator_does_not_commit_a_job_that_failed_for_a_passing_feature`.

**Found by** reading the guide, which described it.
