# A pre-hook's DELETE stays when its model fails

**Found** by the testing of the clients, before 31fb1c37.

**Shows** as a day that is missing until a retry succeeds. It is open.

**Cause.** The hook and the model are two commits, and the model must see what the hook has done.

**Tried.** An adapter that stores the model's rows first, and runs the pre-hooks only then. The table has days 1 and 2, and the hook deletes day 2:

| The model | Days now | With the rows first |
|---|---|---|
| Fails | 1 | 1, 2 |
| Adds the days up to 3 that follow its table's last | 1, 2, 3 | 1, 3 |
| Reads a stage, where a second hook puts day 2 for day 0 | 1, 2 | 0, 1 |

That trades a gap after a reported failure for lost rows after a success, and was undone.

**Not tried.** A `RESTORE` after the failure would take back others' commits, and a killed dbt would never send it. A whole fix needs transactions of several statements.

**Tests.** `test_a_model_that_fails_keeps_the_day_that_its_pre_hook_deletes` is expected to fail.
