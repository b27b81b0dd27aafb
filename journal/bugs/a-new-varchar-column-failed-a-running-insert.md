# A new VARCHAR(n) column failed a running INSERT

**Showed.** `ALTER TABLE t ADD COLUMN note VARCHAR(20)` failed an `INSERT` that was under way, at its commit.

**Cause.** The length counted as a constraint that the job had not enforced.

**Fix.** The job's files hold only NULL in a column that it did not know, which meets that constraint.

**Tests.** `test_a_new_varchar_column_does_not_fail_an_insert_that_is_under_way` in `tests/warehouse/test_racing_definitions.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
