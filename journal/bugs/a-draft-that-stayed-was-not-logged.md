# A failed export's rows stayed in the bucket, and nothing said so

**Showed** when the store refused to delete the draft of a cancelled export.

**Cause.** The results of the deletions were counted, and errors with them.

**Fix.** Drafts are deleted by the code that deletes a table's spare files, whose errors are logged.

**Test.** `test_a_failed_export_says_so_if_its_rows_could_not_be_deleted`.

**Found by** independent testing of the known bugs, at 31fb1c37.
