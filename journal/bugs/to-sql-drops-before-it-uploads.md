# pandas' to_sql drops a table before it uploads

**Found** by independent testing of the clients and connectors, at 31fb1c37.

**Shows** as no table, after `to_sql(if_exists="replace")` has failed. It is open.

**Cause.** pandas sends a plain `DROP TABLE`, and only then looks at the frame. If it cannot convert that, no other call follows.

**Why no server can mend it.** That is the very statement of a user who drops a table, and it must take effect without a `commit()`. So it can be neither held back nor
undone. `adbc_ingest(mode="replace")` is one commit.

**Tests.** `test_a_to_sql_that_replaces_a_table_leaves_the_old_rows_or_the_new` is expected to fail. `test_pandas_drops_a_table_as_a_user_would_before_it_looks_at_the_frame` shows the call.
