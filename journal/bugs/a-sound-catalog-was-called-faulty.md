# A sound catalog was called faulty for good

**Showed.** The `--catalog` file changed while planners were being killed, or could not start. Every later query used the old views, with a note
that the file was faulty, long after the fault had passed.

**Cause.** Any error of the check was taken for a fault of the text, and a text was checked only once.

**Fix.** Only a planner's refusal is remembered. After any other error the text is checked again.

**Cost.** While no planner can start, each query waits for a check of its own. One that gets a planner just after its check has failed still has
the previous catalog, and a note says so.

**Test.** `test_a_catalog_that_no_planner_could_check_is_checked_again`.

**Found by** following a lead from the testing of the clients.
