# Six steps of CASE were too large to plan

**Showed.** Six WITH queries that each corrected ten spellings, with a filter at the end, ran out of memory in planning.

**Cause.** DataFusion pushes a filter below a projection by writing each column's expression out, so the filter grew
elevenfold at each step.

**Fix.** Our own pushdown (`sql/src/rules/filters.rs`) leaves a condition above a projection whose copies would add more
than 256 parts to it. The other conditions still move.

**Cost.** Such a condition skips no files.

**Tests.** `test_six_steps_of_case_are_planned_in_little_memory` in `tests/sharing/test_containment.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
