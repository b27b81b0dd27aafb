# A long query's rows expired before the query did

**Showed** as "the query's stored rows are damaged or gone", six seconds after a success, with a `--retention` that was shorter than the query.

**Cause.** Each part of the rows expired by its own date.

**Fix.** A query's parts expire together, by the newest of its files. An empty one is written when it ends. That file also keeps a
failed query from deleting the rows of an earlier one with its number, as it did after the whole job log had been lost.

**Cost.** One request for each query with large parts, and the new file `rows/query-ended-ID` in `--state`.

**Tests.** `test_rows_are_kept_as_long_as_their_query_however_early_they_were_written` in `tests/clients/test_results.py`, and
`test_a_query_that_fails_on_a_new_job_log_does_not_delete_the_rows_of_an_earlier_one` in `tests/commit/test_once.py`.

**Found by** the testing of the core.
