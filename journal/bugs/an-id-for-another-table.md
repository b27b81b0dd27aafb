# An id that no cluster remembers is not refused for another table

**Showed** when one id was given to two runs without a cluster, with scripts that write different tables. Both commit.

**Cause.** The second run knows its own table and nothing else. It may be on another machine, with keys that cannot even read the first table.

**Fix.** A warehouse lists the logs that each user has sent each chosen id to, and a statement is refused if the id has committed to another of them.
One list for all users would let [anybody use up another's id](a-user-took-anothers-future-id.md). Two runs that are live at once, on two clusters, both still commit.

For tables by path, none is possible. Whatever the second run can read is the same whether or not the first took place, so it would have to refuse every id
or none. A record in the user's home folder would catch one machine's runs, and make the answer depend on where a scheduler puts a retry.
No table gets an id twice, and exit 0 still means that the rows are there.

**Cost.** One small file in `_catalog/_uses/`, and three requests, for a statement with a chosen id.

**Tests.** `tests/commit/test_used_ids.py`. `test_an_id_that_no_cluster_remembers_is_refused_for_another_table` in `tests/commit/test_once.py` is expected to fail.

**Found by** reviewing and testing the engine after 63ed452.
