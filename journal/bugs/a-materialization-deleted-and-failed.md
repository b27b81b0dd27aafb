# A project's materialization deleted its rows, and then failed

**Found by** the review of the known bugs. It had been listed among the limits.

**Cause.** The rule for pre-hooks ended where the materialization began, and a `DROP SCHEMA` in a model's text was exempt.

**Fix.** Until one of the adapter's own materializations takes over, nothing may remove the model's rows before the last write by which `statement('main')` gives it rows. We first exempted only the very last write of `main`, which refused a materialization that tidies up afterwards. The adapter replaces dbt's macro `statement` to know which that is. That had [holes](a-write-without-rows-lifted-the-guard.md), and the rule is now plainer.
dbt's suite demands that a view's text may drop its schema, so that is refused only if the model has a table.

**Not chosen:** a `RESTORE` after a failure. A killed dbt would not make it, and it would undo other writers' commits.

**Cost.** A materialization that deletes and then inserts is refused, even if it would have succeeded.

**Tests.** `test_a_model_that_fails_leaves_its_rows`.
