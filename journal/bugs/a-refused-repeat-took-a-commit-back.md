# A refused repeat took a commit back

**Found by** the tester of the clients' record.

**Showed.** An id had committed elsewhere, and was sent with another script. That was rightly refused. But `status` then said `failed`, and `cancel` gave 0.

**Cause.** No table was asked about a record with `id_was_taken`, since the commit was assumed to be another user's.

**Fix.** Every failed record asks its table, which tells [whose commit it has](a-commit-did-not-name-its-owner.md). The refused client still gets 2, and so does one that waits through the HTTP API.

**Cost.** One reading of the table for such a status.

**What is left.** A record knows one table. If a cluster has forgotten an id, and gets it with a script that names another table or none, its status speaks only of that script. That was [mended for named tables](a-forgotten-id-showed-failed.md).

**Tests.** `test_a_refused_repeat_does_not_take_a_commit_back`.
