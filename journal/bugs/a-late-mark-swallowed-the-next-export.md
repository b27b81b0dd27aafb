# An export gave 0, and its files never appeared

**Showed.** A reader moved an exported folder away as soon as it saw `_SUCCESS`. The next export to that path moved none of its drafts, and deleted them.

**Cause.** The mark comes after `_SUCCESS`, and so made the hidden folder anew. It named no job, and passed for the next commit's.

**Fix.** A mark names its job. An empty one, of 31fb1c37, does not count if it is older than the verdict and the draft is still there.

**Cost.** One more request when a folder's id is asked about.

**Test.** `test_an_export_that_gives_0_has_its_files_although_the_last_one_was_collected_at_once`.

**Found by** independent testing of the core, at 50d8d599.
