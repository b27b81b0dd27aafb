# The undoing of a broken commit could take back one that had been confirmed

**Showed** with two runs of one id. One exited with 0, and the other then found a file missing and undid the commit. Or it undid the other's
own, later commit. A successor confirmed a commit whose file had come back, while the undo was on its way. An undo brought back rows that a later
job had been told to remove. A lost file that was struck from the log made the commit a success. And a compaction with a `VACUUM` during the check
made a sound commit look broken.

**Cause.** Confirming and undoing were decided apart. Only the end of the job itself barred an undo, and only one process remembered that the commit
had been broken.

**Fix.** A commit names its job's marker. Whoever confirms it, in any run, checks its files, removes that marker and then looks for a `.broken` file
beside it. The job that made it writes that file, and then looks for the marker, before it undoes anything. One who confirms and finds the file first takes
the table's next version with an empty commit. Replaced rows come back only if nothing but a `VACUUM` or an abort has followed. A missing
file is compared with a version that is read afterwards.

**Cost.** A commit has the new field `reweaveMarker`. A run without a cluster makes and removes a marker around its commit. Each commit takes
two more requests, and the repeat of an id that no cluster remembers takes one for each file. A commit that was undone or stays broken leaves an empty hidden file.

**Tests.** In `tests/commit/test_commit_faults.py`, from `test_a_commit_whose_files_are_replaced_and_vacuumed_as_they_are_checked_is_a_success`
to `test_a_broken_commit_is_no_success_once_its_lost_file_is_struck_from_the_log`.

**Found by** reviewing and testing the engine after 63ed452.
