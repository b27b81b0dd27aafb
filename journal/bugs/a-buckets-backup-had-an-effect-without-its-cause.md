# A bucket's backup had a job, and not the one before it

**Showed** when rows were copied to a new table and then deleted, during the guide's script. It gave 0, and the restored warehouse had those rows in no table. A load's id could also pass for committed, to a
table that the restored catalog lacked.

**Cause.** The script copied each log at another moment.

**Fix.** It first finds the time of the newest object, lets that second pass, and copies everything. Then it deletes from the copy what is newer in the logs and the catalog. Whatever a commit rests on was
there before it was written, so the rest is whole. The time is the store's own, and the script still needs no right to write.

**Cost.** Another program that cleans a log with a retention shorter than the backup can now spoil the copy, as a vacuum could before.

**Tests.** `test_a_buckets_backup_has_no_job_without_those_before_it`. `test_a_bucket_is_backed_up_whole_while_jobs_commit` had expected the mixture of two moments.

**Found by** independent testing of the operator's tools, at 27b68234.
