# Any user could take the id of another's nightly job

**Showed.** After bo's `SELECT 1` with tomorrow's id, ada's load was refused, even with `--retry`.

**Cause.** A cluster has one record for each id, and it belonged to whoever came first. A statement of bo's in the catalog also answered for ada's table.

**Fix.** An ended job gives its id up to another user's write, unless it has run on that very table. Its own table still answers for it, so nothing commits
twice. The catalog is not asked about a write to a table if only another user has had the id there.

**Cost.** The ended job's record goes, with a query's stored rows, so a user can now take another's ended job off the list. Generated ids, which nobody can
foresee, never give way.

**Not chosen.** Ids of each user's own. Every address, the history's files and the tables' `txn` actions know an id without its user, and an admin must be able
to name any job.

**What is left.** Two statements that both edit the catalog share one `txn` action, so bo's `CREATE VIEW` still takes the id of ada's `CREATE TABLE`. A live job
keeps its id until an admin cancels it, and a query takes none from anybody.

**Tests.** `tests/sharing/test_others_ids.py`, where `test_a_users_view_does_not_take_the_id_of_anothers_new_table` is expected to fail.

**Found by** independent testing of the operator's tools, at 31fb1c37.
