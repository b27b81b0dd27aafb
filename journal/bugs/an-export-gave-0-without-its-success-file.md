# A folder export gave 0 without its `_SUCCESS`

**Showed.** The mount went just after the last part's rename. The job succeeded, and the folder never got `_SUCCESS`.

**Cause.** That file was put by its path, which made the folders anew on the bare mount point. A failed put would have been forgiven too, since by its path a
folder without its mount looks like one that a reader has collected.

**Fix.** On a disk the folder is opened before the renames, and `_SUCCESS` is created through that handle.

**Cost.** None. The hidden mark may still land on the bare mount point. The next who asks about the id writes it again.

**Tests.** `test_a_folder_whose_mount_has_gone_is_not_taken_for_one_that_was_collected`.

**Found by** independent testing of the core, at 5706267c.
