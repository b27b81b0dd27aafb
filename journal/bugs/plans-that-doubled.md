# Nested expressions and LATERALs doubled the plan with each level

**Showed.** Twenty nested calls of `coalesce`, `ifnull` or `pow`, as many of BETWEEN, or twelve LATERAL aggregates ran out of
planning memory.

**Cause.** `coalesce` became a CASE and BETWEEN two comparisons, each of which writes an operand twice. DataFusion names a call by a
function's second name with its arguments and their names. Each LATERAL's domain was a copy of all before it.

**Fix.** An operand of more than 64 parts stays in one call of `first_known` or `is_between`. A task evaluates the former lazily.
Nested calls use a function's first name. A domain is taken from below the left joins that cannot change it. A domain that only
guards against failures is left out once it would copy 31 others. A `> ALL (list)` or its like around another is one comparison with the list's extreme.

**Cost.** A worker must be as new as its coordinator. Of 73 forms that were nested 22 deep, these still double, and are refused at
the planning limits: ANY and ALL of a list by `=` or `<>`, which double inside DataFusion's SQL planner, before any rewrite of ours, and
`array_has_all`. So does a macro that uses its parameter twice.

**What failed.** Wrapping an inner WHEN in a function, which DataFusion does not look into, got 32 nested CASEs through the SQL planner.
The job then did not end in five minutes, in a later step that has no limit of time. A refusal is better, so that was undone.
DataFusion studies each WHEN to learn whether the CASE can be NULL, in its logical and in its physical expressions. It skips that for a
CASE with an operand. So one that has over six levels in its WHENs is now written as `CASE TRUE WHEN` (`desugar/nested_cases.rs`).
At first that refused a number as a test, since `IS TRUE` does not cast as WHEN does.

**Tests.** `test_deeply_nested_calls_of_coalesce_are_quick_to_plan`, `test_any_deeply_nested_expression_is_quick_to_plan`, and in `tests/sql/test_optimizer.py`
`test_a_deeply_nested_operand_is_not_copied_at_each_level` and the four after it.

**Found by** reviewing and testing the engine after 63ed452.
