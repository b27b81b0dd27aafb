# A job whose table was deleted for good was kept for ever

**Showed** as a job that stayed `unknown` through every restart.

**Cause.** Its outcome cannot be known. The commit is one write to the table, and no other record can be made in the same step. A coordinator
that dies just before it and one that dies just after it leave the same job log. Once the table is deleted or moved, they leave the same of
everything, and exit 0 would be false for one and exit 1 for the other.

**Fix.** The job keeps giving 75. When its table has been missing for `--retention`, it is forgotten, as a job with an outcome is.

**Cost.** The time starts again with each new coordinator. If the table comes back later still, the id finds its commit there or runs anew.
No table gets the id twice in either case. A retry while the mount is still absent takes the path for that of a new table, as any first run would.

**Tests.** `test_a_job_whose_table_is_deleted_for_good_is_forgotten_as_an_ended_one_is` in `tests/commit/test_commit_faults.py`.

**Found by** reviewing and testing the engine after 63ed452.
