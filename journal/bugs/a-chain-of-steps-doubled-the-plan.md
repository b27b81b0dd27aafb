# A chain of `WITH` queries or views doubled the plan at each step

**Showed.** Twelve steps that each read the last twice, or took a `median` window of it, were refused at the planning limits. So were
eight with `NOT IN`.

**Cause.** Each use of a step is a copy of its plan, and every rewrite walks all the copies.

**Open.** Commit fa53206 stored every few steps of a plan that had doubled to 10,000 operators, and 60 levels then ran in seconds. It was undone for
two reasons. A stored step is computed whole, so chains of ten or eleven that had an answer failed on rows that they exclude. And forty doublings
of a `UNION ALL`, which had been refused, set out to make 2^40 rows, so that `test_a_huge_query_harms_only_itself` did not end.

A second try optimized every step that is used twice only once, with an empty table in its place, as is done for those that may vary. On a busy machine, six steps with
`NOT IN` took 1.7 s for 2.5 s, and nine took over 8 s either way. The step's plan is put back at each use, so later walks still meet every copy. It was not kept.

**Tests.** `test_a_long_chain_of_steps_that_each_read_the_last_twice_is_quick_to_plan` and the one after it, in `tests/sharing/test_planning.py`, are
expected to fail.

**Found by** trying plans that double.
