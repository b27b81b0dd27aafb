# Any user could take the id of another's nightly job

**Showed.** After bo's `SELECT 1` with tomorrow's id, ada's load was refused, even with `--retry`.

**Cause.** A cluster has one record for each id, and it belonged to whoever came first. A statement of bo's in the catalog also answered for ada's table.

**Still open.** Only the catalog's part is mended: it is not asked about a write to a table if only another user has had the id there.

**Tried, and undone.** An ended job gave its id up to another user's write, unless it had run on that very table. We guessed that its own table would answer for
it, and that only a line of `jobs` would go. Independent testing showed that the record is needed:

- `--retry-failed` took bo's failure for ada's, and so undid her confirmed cancel of a `DELETE`.
- A statement of bo's that was refused still erased her record, after which that flag never ran her failed load again.
- An export that had been collected has no table to answer for it, so its repeat delivered the rows twice.
- A load that had committed, to a table that was renamed since, was told to use a new id.

The first and third do more harm than the bug, which is a refusal that runs nothing.

**Not tried.** Ids of each user's own, which would remove the cause. Every address, the history's files and the tables' `txn` actions know an id without its user,
and an admin must be able to name any job.

**Tests.** `tests/sharing/test_others_ids.py` has those four scenes. `test_a_user_does_not_take_the_id_of_anothers_nightly_job`,
`test_no_job_of_one_who_may_not_write_a_table_takes_the_id_of_its_load` and `test_a_users_view_does_not_take_the_id_of_anothers_new_table` are expected to fail.

**Found by** independent testing of the operator's tools, at 31fb1c37.
