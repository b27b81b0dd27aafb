# A table was made over a folder of another table's files

**Showed** as hidden rows, which the next `VACUUM` deleted.

**Cause.** Any file with our kind of name passed for that of a job which is making the table.

**Fix.** In part: without a stake or a gate, a file that is over 8 days old refuses the job. A fresher one cannot be told from what a killed run without a cluster leaves, whose next run must work. That needs a marker from such a run.

**Cost.** What such a run left over 8 days ago must be deleted by hand.

**Tests.** `test_an_append_to_a_folder_of_plain_parquet_is_refused_whoever_wrote_the_files`, `test_an_append_to_a_fresh_copy_of_a_tables_files_is_refused`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
