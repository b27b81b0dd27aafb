# An `INSERT` was confirmed into a table that had been dropped

**Showed** when a table was dropped and made anew while the job waited. It exited with 0, and no named table had its row.

**Cause.** The catalog was not read again before the commit.

**Fix.** [The check at the commit](rights-were-judged-only-at-the-start.md) fails a job that found its table by name, if no name leads there
any more. A `DROP` that lands after that check counts as made after the insert, which it overlaps. We kept the rule that an `INSERT` follows
a table that is renamed.

**Cost.** That of the check.

**Tests.** `test_an_insert_is_not_confirmed_into_a_dropped_table`.

**Found by** independent testing of the known bugs, at 31fb1c37.
