# A condition that may fail came after its join, which then paired all rows

**Showed.** `a JOIN b ON a.kind = b.kind WHERE a.n = b.n + 1` did not end on 200,000 rows, where it had taken under a second. Nor
did joins whose WHERE kept few rows by `date_trunc` or by arithmetic, a key in each branch of an OR, a key with a scalar
subquery, or a comma join beside `random()`. Eighteen nested ANDs and ORs in a SELECT list ran out of planning memory.

**Cause.** The cure for [excluded rows](excluded-rows-failed-jobs.md) kept whatever may fail above an inner join, and nothing
took its place below. Its guard wrote the right operand of an AND or an OR twice, at every level.

**Fix.** A task can evaluate `or_else(value, fallback)`, which gives the fallback for each row that fails. A copy of the
condition goes below the join as `or_else(condition, true)`: it drops what is known not to pass, and the original judges the
rest. An equality whose one risk is an overflow becomes a key with `or_else(value, NULL)`, since a value that does not fit
equals nothing. A filter's other conditions come before its draws. The guard writes its smaller operand twice.

**Cost.** Such a condition is evaluated twice for the rows that pass. Failing rows are found by halving the batch, which takes
some microseconds for each. A worker must be as new as its coordinator to know `or_else`. An equality with another risk, such as
a cast of text, has [a page of its own](keys-that-may-fail.md).

**Tests.** In `tests/sql/test_excluded_rows.py`: `test_a_condition_that_may_fail_still_keeps_a_join_from_pairing_all_rows`,
`test_a_key_that_overflows_has_no_partner` and `test_deeply_nested_conditions_that_may_fail_can_be_planned`.

**Found by** reviewing and testing the engine after 63ed452.
