# The list of jobs dropped the records that it could not read

**Showed** after a restart, while `--state` denied reads of the history. `reweave jobs` listed none of 200 jobs, and exited with 0. `status` of one of them rightly gave 75.

**Cause.** `History::newest` passed over any record that gave an error, as it must for one that has just expired.

**Fix.** Any other error fails the list, with exit 75 and the name of the file.

**Cost.** One record, or any stray file among them, that cannot be read hides the running jobs too, also on the web page, until it is mended or deleted. `status` still shows them.

**Test.** `test_the_list_of_jobs_does_not_silently_lack_one_whose_record_cannot_be_read` in `tests/commit/test_once.py`.

**Found by** denying the coordinator its history.
