# A `VACUUM` during the commit left the table unreadable, with exit 0

**Showed** with a retention shorter than the job, when the `VACUUM` ran between the last check of the job's files and the commit.

**Cause.** No store can create one file on condition that others exist, and nothing looked at the files afterwards. A job that lost a race to
the `VACUUM`'s own commit did not look at them again either.

**Fix.** The files are checked after the commit too. If the table names one that is gone, a second commit removes the job's files, brings
back what they replaced, and frees the id. The job then fails. A commit is never undone once the job's marker is gone, since its success may have been told.
If others have built on the commit, or the replaced files are gone, the job is
`unknown` and names the file. A `VACUUM` among the winners of a race makes the job check again before it tries.

**What is left.** A `VACUUM` lists, and deletes at any later time. Until it deletes, nothing in the store differs from a run without it, so a
job that ends at all may end before that. Only names that a `VACUUM` passes over would be safe, and those would never be freed.

**Cost.** One more request for each of the job's files. Between the two commits readers meet a missing file, and another run of the id may
take the first for a success. A table that the job made stays, empty.

**Tests.** `test_a_vacuum_while_the_commit_is_on_its_way_does_not_break_the_table` and the tests after it in `tests/test_commit_faults.py`.
