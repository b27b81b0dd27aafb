# A `VACUUM` during the commit left the table unreadable, with exit 0

**Showed** with a retention shorter than the job, when the `VACUUM` ran between the last check of the job's files and the commit.

**Cause.** No store can create one file on condition that others exist, and nothing looked at the files afterwards. A job that lost a race to
the `VACUUM`'s own commit did not look at them again either.

**Fix.** The files are checked after the commit too. If the table names one that is gone, a second commit removes the job's files, brings
back what they replaced, and frees the id. The job then fails. A commit that was confirmed is [never undone](an-undo-took-back-a-confirmed-commit.md).
If others have built on the commit, or the replaced files are gone, the job is
`unknown` and names the file. A `VACUUM` among the winners of a race makes the job check again before it tries.

**What is left.** A `VACUUM` lists, and deletes at any later time. Until it deletes, nothing in the store differs from a run without it, so a
job that ends at all may end before that. Only files that a `VACUUM` passes over would be safe. Hidden ones would never be freed, so
an overwritten table would grow for ever. Files that a tombstone names are passed over too, but that tombstone would have to be committed before
the files exist, and their names are not known until then. Each job would take two versions, copy all that it wrote, and leave a version when it
fails, and a `VACUUM` that reads its clock later than the log would delete the files all the same. That was not built.

**Cost.** One more request for each of the job's files. Between the two commits readers meet a missing file.
A table that the job made stays, empty.

**Tests.** `test_a_vacuum_while_the_commit_is_on_its_way_does_not_break_the_table` and the tests after it in `tests/test_commit_faults.py`.
