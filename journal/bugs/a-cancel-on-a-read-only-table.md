# `cancel` kept giving 75 for a preparing job whose table could only be read

**Cause.** Only a missing grant excused the abort.

**Fix.** So does a store that refuses the job's own probe, unless a run is queued or on its way. A table with an unsupported writer feature is not yet excused.

**Tests.** `test_a_cancel_while_preparing_is_confirmed_on_a_table_that_can_only_be_read`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
