# A failed COPY keeps its folder from another kind of format

**Showed.** After an export to a new folder had failed on a cluster, a `COPY ... STORED AS DELTA` to it was refused as not empty, and the reverse too.

**Cause.** An abort stays in the folder as a hidden file, and each kind of output spares only its own.

**Still open.** No fix was tried. The same hidden files keep a live export and a live table out of one folder, so a fix must tell an ended run's from a live one's.

**Tests.** Expected to fail: `test_a_failed_copy_does_not_keep_its_folder_from_another_format`.

**Found by** independent testing of the core, at 5706267c.
