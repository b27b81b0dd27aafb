# `replace_where` and constraints were planned by a bare DataFusion

**Showed** as `replace_where` removing partitions that the same text after `WHERE` does not select, as rows committed against a
CHECK constraint (`a * b` wrapped round, `0.7` was a double, Sunday was 0), as `valid_to <= '9999-12-31'` refusing every row,
and as one huge type in `replace_where` ending the process that planned it without a limit. Spark's `VARCHAR(n)` was not enforced, [nor was a nested one](a-nested-varchar-took-any-length.md).

**Cause.** The tables crate had a small SQL front end of its own, without our fixes, our functions or the limits on planning.

**Fix.** That front end is gone. `sql/conditions.rs` plans the text as a query over an empty table, within the limits, and takes
the expression out of the optimized plan. The accepted forms are checked on the syntax, before anything is folded. A constraint is
first translated where Spark differs: fractions are decimals, and `dow` starts at 1. At first `||` and `&` were refused too, which
locked jobs out of tables that they had been writing. Both mean what they do in Spark, and are accepted again.

The optimizer leaves a constant that fails, such as `day = 'yesterday'`, for the rows to meet. So the constants of `replace_where` are
evaluated when it is planned, and such a script is still refused before it runs (`test_bad_options_are_refused`).

**Cost.** Forms that the guide never promised, such as `|`, which Spark binds less tightly, are now refused, as are constraints that cut a fraction off
by a cast or ask for `second`. A constraint with `dow` that `deltalake` wrote is read as Spark would read it, one day apart.

**Tests.** The sections on partitions and constraints in `tests/output/test_delta_output.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
