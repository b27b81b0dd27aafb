# A job stayed `unknown` for days, since its table had gained a feature

**Cause.** No abort may be committed under a writer feature that Reweave does not know, and without an abort no failure is told.

**Still open.** The job ends once the feature has gone. A table that was made anew, refuses all writes, cannot be read or has a full log takes no abort either, so
[exit code 1 would be a guess](../one-verdict.md#two-answers-of-31a55ce-that-cannot-be-had).

**Tried, and undone.** The run's gate decided, as where there is no table, and a try that met a new protocol read the gate afresh. That was argued, and not put in
the model. Independent testing broke it twice:

- A cluster of 31fb1c37 does not read the gate again. Once the feature had gone, it emptied the table after a confirmed cancel. No gate can bind that release.
- The abort deleted the run's stake, so the same run on another cluster stayed `unknown`, even after the feature had gone. That lost stake, and not the gate, was
  also what made [the fault test](a-passing-feature-let-a-failed-job-commit.md) pass, which expects 75 again.

**Tests.** `test_a_job_ends_although_its_table_has_gained_an_unknown_feature` is expected to fail. `tests/commit/test_passing_features.py` has those two scenes. The
first shows only with the program of 31fb1c37, which CI does not have.

**Found by** reading the guide, which described it.
