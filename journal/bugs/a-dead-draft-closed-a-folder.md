# A killed export's draft made queries wait on a folder that another program had filled

**Cause.** Any draft was taken for an unfinished publication.

**Fix.** Only a commit is.

**Tests.** `test_a_killed_exports_draft_does_not_close_the_folder_that_another_program_then_fills`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
