# A failed COPY keeps its folder from another format

**Showed.** An export to a new folder failed on its data, and the mended script, now `STORED AS DELTA`, was refused since the folder was not empty. The reverse is refused too.

**Cause.** The failure's verdict stays in the folder. An export and a new table each pass over only their own kind of hidden files.

**Fix.** None was tried. Those files also keep a live export and a table that is being made apart, so each would have to read the other's verdicts. Delete the folder.

**Test.** `test_a_failed_copy_does_not_keep_its_folder_from_another_format`, whose last two cases are expected to fail.

**Found by** independent testing of the core, at 5706267c.
