# An upload is lost just after `--state` was put back

**Showed.** Of 463 jobs beside 32 restores of an older `--state`, two Python uploads that were accepted just after a restore failed with "the uploaded rows cannot be read". They stored nothing, and a retry succeeded.

**Cause.** A worker showed the state to be old, the coordinator began a new log, and the client submitted again. Uploads are kept by log, which probably explains it. We did not trace who deleted the files.

**Still open.** No fix was tried, and it has no test.

**Found by** independent testing of the core, at 27b68234, and again by the check of 11c32130.
