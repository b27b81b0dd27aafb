# A `MERGE` that 31fb1c37 queued needed every grant

**Showed** when it failed after an upgrade without a drain, though its user had the grants of its clauses.

**Cause.** The check before a commit asked for all privileges of a job that had noted none.

**Fix.** It asks for what the job is sure to need: `DELETE` for such a clause, else `UPDATE` if it rewrites a file, else `INSERT` if it adds rows.
31fb1c37 judged all its clauses as it prepared it.

**Cost.** The stored clauses do not tell an insert from an update, so revoking one of several grants may not stop such a job.

**Tests.** `test_a_queued_merge_needs_only_the_grants_of_its_clauses`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
