# dbt's first build replaced a table that had been made meanwhile

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as two backfills that both succeeded, with one's rows gone.

**Cause.** Every build was `CREATE OR REPLACE`, by a list of tables from the command's start.

**Fix.** Only a table model, a seed and a full refresh replace. All else, snapshots too, is a plain `CREATE TABLE`.

**Cost.** The later command fails, and needs a retry.

**Tests.** `test_two_backfills_of_a_new_model_keep_each_others_rows`.
