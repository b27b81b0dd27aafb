# A grant of `modify` was revoked in every run

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as a user's inserts being refused during a run.

**Cause.** `SHOW GRANTS` gives its three rights, and dbt took those for surplus.

**Fix.** `modify` and `all` are spelled out before the comparison.

**Cost.** None.

**Tests.** `test_a_grant_of_modify_holds_while_its_table_is_rebuilt`.
