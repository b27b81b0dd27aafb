# The same id from another folder exited with 0, and wrote nothing

**Showed** when one script with relative paths, and one id, were used in two folders against one cluster.

**Cause.** A script's hash covers its text and its values, but not the folder. It cannot, since tables keep it, and a retry may well come from another folder.

**Fix.** Before a cluster repeats a commit to a folder, it finds the table that the script would write from there. If a relative path leads to another table, the id
is refused. A client that has attached to a live job, at first or after a takeover, asks once more when that has committed.

At first only the paths were compared, which refused a true retry whose path led to the same table through a link. Now a table at another path is asked
for the id's commit, at the cost of reading its log (`test_an_id_is_retried_from_a_folder_in_which_a_link_leads_to_the_same_table`).
That search began anew with each request, so one of over 4 s never ended, and the retry gave 75. It now goes on between the client's requests
(`test_a_retry_through_a_link_outlasts_a_table_that_is_slow_to_search`).

**Cost.** Such a repeat parses its script, and gives 75 if it cannot. Only the table is compared, so other relative inputs still count as the same job.

**Tests.** `test_an_id_is_refused_from_a_folder_in_which_its_script_writes_another_table` and
`test_a_run_that_finds_its_id_taken_from_another_folder_after_a_takeover_is_refused` in `tests/commit/test_once.py`.

**Found by** the testing of operations, and the testing of the clients. The testing of the fixes to commits found the false refusal and the endless search.
