# The list of jobs dropped the records that it could not read

This bug is still open.

**Showed** after a restart, while `--state` denied reads of the history. `reweave jobs` listed none of 200 jobs, and exited with 0. `status` of one of them rightly gave 75.

**Cause.** `History::newest` passes over any record that gives an error, as it must for one that has just expired.

**Why it is open.** Failing the list instead would let one unreadable record hide the running jobs too. A warning beside the list needs
a new field in the answer, which is a bare array. Neither was built.

**Test.** `test_the_list_of_jobs_does_not_silently_lack_one_whose_record_cannot_be_read` in `tests/test_once.py`, which is expected to fail.

**Found by** a tester who denied the coordinator its history.
