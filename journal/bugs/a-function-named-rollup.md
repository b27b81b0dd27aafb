# A stored function named `rollup` changed others' sums

**Showed** when `GROUPING SETS (ROLLUP (x))` lost its total, without an error. One named `user` broke the queries of that column.

**Cause.** The parser makes calls of these words in some places. A new name was tried only in a `SELECT` list, where they mean nothing.

**Fix.** They cannot be stored. At first one that 31fb1c37 had stored was never looked up, which [broke its callers](an-old-function-named-cube-was-lost.md).

**Cost.** None.

**Tests.** `test_a_stored_function_does_not_change_what_rollup_means_to_others` and
`test_no_stored_function_has_a_name_that_the_parser_makes_a_call_of`.

**Found by** independent testing of the operator's tools and of the warehouse's names, at 31fb1c37.
