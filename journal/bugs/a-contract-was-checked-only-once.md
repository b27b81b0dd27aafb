# A contract was checked only as its table was made

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as NULL in a column that the model had renamed. Constraints only gave a warning.

**Cause.** The check was a part of `CREATE TABLE`.

**Fix.** Every run checks it, and the statement that writes the rows fails at one that breaks a constraint. A constraint that cannot be checked so is refused.

**Cost.** A key costs a shuffle. The constraints are not stored in the table.

**Tests.** `test_a_contract_is_checked_on_an_incremental_run`, `test_a_row_that_breaks_a_constraint_fails_its_model`,
`test_a_key_is_enforced_or_refused_unless_it_is_only_a_note`.
