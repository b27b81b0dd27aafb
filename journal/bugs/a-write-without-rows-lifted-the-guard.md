# A write without rows let a materialization delete, and then fail

**Found by** the tester of the latest fixes.

**Showed.** A project's materialization left its table empty when its `INSERT` failed, if its `main` had a `CREATE TABLE IF NOT EXISTS` before the `DELETE`, or was a `MERGE` that only deletes.

**Cause.** [The guard](a-materialization-deleted-and-failed.md) ended once `main` had given the model its rows, and told that by the verb. An `UPDATE`, a `CREATE OR REPLACE` with only columns, and an `INSERT` of no rows ended it too.

**Fix.** The guard never ends. One statement may remove or change the model's rows: the last write to the model in `main`, if it also brings new rows, so that both are one commit.

**Not chosen:** a shorter list of verbs that end the guard. No text shows that an `INSERT` was the model's last.

**Cost.** A materialization that prunes after its write is refused at that step, and must do it in a `post_hook`.

**What is left.** An overwrite in `main` is taken for the model's build, even if its query has no rows and a later step is to add them.

**Tests.** `test_a_model_that_fails_leaves_its_rows`.
