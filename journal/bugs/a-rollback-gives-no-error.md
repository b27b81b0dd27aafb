# A driver's rollback gives no error

**Found** by independent testing of the clients and connectors, at 31fb1c37.

**Shows** as a write that stays after `rollback()` has returned. It is open.

**Cause.** Each statement commits by itself. JDBC sends nothing for a rollback. ADBC sends one only without `autocommit=True`, to a server that claims transactions.

**Tried.** A recording server claimed them, accepted each commit and refused each rollback. ADBC's `rollback()` then fails, but:

- The connection is dead afterwards. Every statement fails with `missing a valid transaction`, inside the driver.
- pandas rolls back after any query that fails. So a typo in `read_sql` would end the connection of a program that has written without `commit()`, as the guide allows.
- `connect` no longer warns, and closing without a commit, which means a rollback too, still ends no transaction.

So it breaks sound programs, and helps neither JDBC nor the guide's `autocommit=True`. The coordinator does not do it.

**Tests.** `test_adbcs_rollback_undoes_a_write_or_fails` and `test_jdbcs_rollback_undoes_a_write_or_fails` are expected to fail. The trial is
`test_a_refused_rollback_ends_an_adbc_connection_and_pandas_asks_for_one_after_any_failed_query`, and the test after it.
