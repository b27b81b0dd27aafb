# A file with a link to it was read twice if its permissions changed during the listing

**Showed.** A query gave a file's rows once for each of several links to it, with exit code 0, while a `chmod` ran beside it.

**Cause.** Two names were suspected of being one file only if their whole versions were equal, and a `chmod` changes a version. That used
to fail the job later. Since [a checksum excuses a `chmod`](a-chmod-failed-a-job.md), both names were read.

**Fix.** Names are suspected by their inode alone.

**Cost.** None.

**Tests.** `test_a_file_is_read_once_although_its_permissions_change_between_two_of_its_links` in `tests/input/test_listings.py`.

**Found by** reviewing and testing the engine after 63ed452.
