# An export never ended if its copy took over 30 s

**Showed** through a proxy that answers as S3 does during long work, with a space each second.

**Cause.** A request's timeout went by the size of its body. Each try began the copy anew.

**Fix.** A copy, and the completion of an upload, get the 300 s of an upload.

**Test.** `test_an_export_ends_if_s3_takes_35_seconds_to_copy_it`.

**Found by** independent testing of public reports, at 31fb1c37.
