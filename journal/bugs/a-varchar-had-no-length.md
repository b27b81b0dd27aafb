# The length of a `VARCHAR` was accepted and dropped

**Showed.** A column that `CREATE TABLE` had made a `VARCHAR(3)` stored eight letters.

**Cause.** A column's type was taken as `CAST` takes it.

**Fix.** `CREATE TABLE` and `ADD COLUMN` note the length as Spark does, and the writer already enforced such notes. `CHAR(n)` is noted as
`varchar(n)`, since Spark would otherwise pad its values and Reweave would not. A length inside a list or a struct is refused.

**Cost.** Tables that were made before have no note, and stay without a limit.

**Tests.** `test_the_length_of_a_varchar_is_enforced_or_refused` and `test_a_column_keeps_its_length_through_later_statements`, in
`tests/warehouse/test_stored_values.py`.

**Found by** a review of the known bugs, at 31fb1c37.
