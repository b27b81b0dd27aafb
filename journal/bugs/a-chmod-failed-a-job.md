# A `chmod`, a hard link or another mount's inodes failed a job

**Showed.** "The file has changed", for an input that a backup had linked to, or on a worker whose mount numbers inodes in its own way.

**Cause.** A local file's version held its inode and the time of its last change. That time is the only trace of a rewrite whose
time of modification was set back, but any change of permissions or links moves it too.

**Fix.** Inodes are not compared on a FUSE, SMB or 9P mount, unless the file [has a checksum](other-contents-passed-for-the-pinned-ones.md). When a table is pinned, its smallest files, up to
64 MiB and 1,024 of them, get a checksum. If such a file's version differs later, its contents decide. At first the checksum
was taken only of the version that had been listed, which a `chmod` in between undid. Now the file is pinned as it is when it is read for that.

For the other files no fix is possible short of reading all input while a job is submitted. After a `chmod`, and after a rewrite in
place with the time set back and then that `chmod`, `stat` gives the same answer, and the old contents are gone. To excuse a change
whenever the permissions differ too, or when a sample of the bytes agrees, would trade a needless failure for a wrong answer. So
they still fail the job, with an error that names permissions and links as a possible cause.

**Cost.** Planning reads up to 64 MiB of each table in a folder, and a task reads all of a file whose version differs. A pinned file
has a new field, and versions have another format.

**Tests.** In `tests/input/test_listings.py`, `test_an_input_may_get_other_permissions_links_and_inodes`,
`test_permissions_may_change_while_a_file_is_pinned_and_read` and
`test_other_permissions_do_not_hide_a_rewrite`. `test_a_large_input_may_get_other_permissions` is expected to fail.

**Found by** reviewing and testing the engine after 63ed452.
