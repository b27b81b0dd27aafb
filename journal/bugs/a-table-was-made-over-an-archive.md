# A table was made over a folder of another table's files

**Showed** as hidden rows, which the next `VACUUM` deleted.

**Cause.** Any file with our kind of name passed for that of a job which is making the table.

**Fix.** Such a file passes only beside a sign of the very run that wrote it. A cluster's first run has its stake, with whose hash its tag now begins. One without a cluster puts
an empty marker before its first file, and deletes it after its commit, or after its files. A refusal takes two listings, since a run may begin or end during one.

**What failed.** The first fix went by age, and so let a copy of under 8 days pass. It also let any stake excuse all files, though a failed first run leaves its stake for good.
A marker written as the run is prepared fell on paper: a job that fails before its first row would have left a folder.

**Cost.** Four more requests for a new table without a cluster, and one for each further task. What a killed first run of 31fb1c37 has left must be deleted by hand.
A stake excuses one foreign tag in 65,536.

**Tests.** `test_an_append_to_a_fresh_copy_of_a_tables_files_is_refused`, and `tests/commit/test_archives.py`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
