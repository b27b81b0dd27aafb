# An input that was rewritten with the same size and time was read as the pinned one

**Showed.** A file that was overwritten in place, with its time set back as `cp -p` does, was read with its new contents, and
under the columns that had been inferred from the old.

**Cause.** A local file's version was its inode, size and time of modification. It was also checked only before each read.

**Fix.** The version holds the time of the last change too, which nobody can set. It is checked after each read as well.
A Delta log has no versions, so the files that a query needs are asked for theirs while it is planned. In a bucket, asking for each
of 400,000 would take minutes, so from 256 files on, their common folder is listed. A file's `Last-Modified` would cost no request,
but there is nothing to compare it with: our clock may be wrong, and a copied table's files are newer than its log.

**Cost.** `chmod` or a new hard link, between a job's submission and its read, now fails the job as a change does. Each
local Delta file that a query needs is looked at while it is planned, and all machines must see the same inode and times for it,
as they must for plain files. In a bucket, that is a request for each file, or for each thousand in their folder. Versions
have another format, so a job that an older build pinned to local files fails if a newer one resumes it.
[Some of these costs are gone](a-chmod-failed-a-job.md).

**Tests.** The last two of `tests/input/test_listings.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
