# Rights were judged by a statement's verbs, and only as it began

**Showed** when a queued `DELETE` emptied a table after its `REVOKE` had been confirmed. A user with only `INSERT` also overwrote rows, by a
`MERGE` whose condition left its clause.

**Cause.** The one check ran as the job was prepared, on what the parser had seen.

**Fix.** The coordinator makes the same check after each reading that would lead to a commit (`jobs/rights.rs`). A commit that rewrites
files needs more than `INSERT`, and none that removes rows is made to a table with `delta.appendOnly`. Whether the user is an admin comes
from the users file at that moment, so the job log needs no new field, and jobs that were queued before the upgrade are checked too.

The catalog and the table are two logs. A `REVOKE` that lands between that check and the commit does not stop it.

**Cost.** Two more requests to the catalog before each commit. The coordinator keeps a reading of the catalog. If both that and the table's
log are heavy, the first such commit waits for its own turn to end.

**Tests.** `test_a_job_does_not_commit_after_its_grant_was_revoked`, `test_a_merge_with_only_the_insert_grant_changes_no_row` and
`test_a_job_of_a_former_admin_or_owner_does_not_commit`.

**Found by** independent testing of the known bugs and of the operator's tools, at 31fb1c37.
