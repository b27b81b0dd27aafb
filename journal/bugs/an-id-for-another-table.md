# An id that no cluster remembers is not refused for another table

**Showed** when one id was given to two runs without a cluster, with scripts that write different tables. Both commit.

**Cause.** The second run knows its own table and nothing else. It may be on another machine, with keys that cannot even read the first table.

**Fix.** None is possible. Whatever the second run can read is the same whether or not the first took place, so it would have to refuse every id
or none. A record in the user's home folder would catch one machine's runs, and make the answer depend on where a scheduler puts a retry.
No table gets an id twice, and exit 0 still means that the rows are there.

**Cost.** None.

**Tests.** `test_an_id_that_no_cluster_remembers_is_refused_for_another_table` in `tests/commit/test_once.py` is expected to fail.

**Found by** reviewing and testing the engine after 63ed452.
