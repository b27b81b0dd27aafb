# A `REVOKE` was confirmed without its fence

**Showed.** A coordinator died just after a `REVOKE` had committed. If its `--state` was then lost, or the table was renamed, the same id gave 0, and the revoked user's commit still landed.

**Cause.** The fence came from what the job remembered. A job that only found its id committed added none, and a resumed one looked for the table by its old name.

**Fix.** No job reports a version of the catalog that takes rights away before the table has its fence. That version itself says which table is meant. The fence names the job and the version, so a repeat adds no second one.

**Cost.** A `REVOKE`, and any repeat of a change of the catalog, reads one more commit.

**Tests.** `test_a_revoke_whose_coordinator_died_after_its_commit_still_stops_a_commit`, `test_a_revoke_that_is_sent_again_adds_no_version`.
