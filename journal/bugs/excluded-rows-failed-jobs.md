# Rows that the query had excluded failed the job

**Showed.** `amount ~ '^[0-9]+$' AND amount::DOUBLE BETWEEN 1 AND 50` failed on "n/a". So did a cast in a CASE of booleans,
a cast after a join, and a cast of a constant in a branch that no row takes. A runtime filter made a count 0, and a
division by it failed.

**Cause.** Conditions were moved, copied and reordered unless they were on a short list of what may fail. And a runtime
filter that drops only some rows of a key makes up rows below an aggregate or an outer join.

**Fix.** Everything may fail unless `sql/src/rules/failures.rs` knows better. Such a condition passes only operators that
drop no rows, and a copy goes on to the scan, which skips what it can and ignores failures. AND and OR become CASE when the
stage planner compiles them, after every other rewrite. A correlated subquery looks its rows up before it computes what may
fail. A runtime filter that has passed something that may fail makes up no rows. A join's key is guarded by the conditions
on its own table. [A second key](keys-that-may-fail.md) is guarded by the first in another way.

The value before `IN (SELECT ...)` under an OR or a CASE is NULL for the join where it fails, and fails where the test stands.

**Cost.** A condition with integer arithmetic, a cast of text or an unlisted function is applied both
[before and after](conditions-that-came-after-their-join.md) an inner join. A join with such a key is not reordered. Such a subquery reads the outer rows twice.

**Tests.** `tests/sql/test_excluded_rows.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
