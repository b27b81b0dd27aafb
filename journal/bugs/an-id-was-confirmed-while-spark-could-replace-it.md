# An id was confirmed while Spark could still replace its commit

**Showed** when a run was killed as it waited for a stalled Spark. The same id then gave 0, and Spark's rename erased the append.

**Cause.** Only a run that commits [settled the drafts](spark-wrote-over-a-commit.md), and not the lookup of an id.

**Fix.** The lookup settles them too.

**Cost.** One more reading of the log's names. A cluster that may only read the table cannot confirm an id while such a draft is under a minute old, and after that takes its writer for killed.

**Test.** `test_an_id_that_is_sent_again_is_not_confirmed_while_spark_can_replace_its_commit`.

**Found by** independent testing of the fixes to tables, after 50d8d599.
