# JDBC ran each UPDATE, DELETE and MERGE twice

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as `n = n + 10` adding 20, from one `executeUpdate`.

**Cause.** We answered -1, which in Flight SQL means an unknown count. To the driver it means that the statement has rows, so it asked for them, and that was a
second job.

**Fix.** The answer is the number of rows that changed, which the stage that lists the files to rewrite has read. JDBC's own -2 for unknown was the first idea,
but it would have needed the client to be recognized.

**Cost.** None. The stage is found by its title, which the second test guards.

**Tests.** `test_a_delete_through_a_jdbc_statement_runs_once`, `test_each_kind_of_statement_is_one_job_of_jdbc_and_counts_the_rows_that_it_changes`.
