# Everyday filters no longer skipped row groups or partitions

**Showed.** `year(day) IN (...)`, `starts_with`, `code ~ '^k1'`, `(id < 5) = true` and `id = ANY([1, 2])` read whole tables. So did
`place = 1 AND day + 1 = ...` above a window, and the like above a HAVING. A comparison of 123 filters with an earlier build found these.

**Cause.** The rewrites went with [DataFusion's simplifier](unsound-rewrites.md). A condition that may fail sent only a hint onwards,
which could drop part of a group, and so stopped at aggregates and windows.

**Fix.** Those five rewrites are back, in forms that hold for every input. Hints are gone: a lenient copy goes on everywhere, and
drops whole groups.

**Cost.** Such a condition is evaluated twice. `id::TEXT = '5'` still skips no row groups.

**Tests.** `test_an_everyday_condition_skips_row_groups` and `test_a_condition_that_waits_for_another_still_skips_partitions`.

**Found by** reviewing and testing the engine after 63ed452.
