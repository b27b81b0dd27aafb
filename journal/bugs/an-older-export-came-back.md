# An older export replaced a newer one that had exited with 0

**Showed** in a bucket, when the answer to a copy was lost and the library sent it again, or when a copy arrived late and deletions were forbidden. On
a disk it took a coordinator that died after its verdict, and came back after the next export.

**Cause.** Whoever read a verdict copied its draft, without a condition. That a draft could be moved only once rested on its deletion, which comes
after the copy and may fail. Nothing ordered two ids.

**Fix.** A new [publication](../publishing-an-export.md): commits take turns, and a file is replaced only by a request that the store honours once.

**Cost.** One file in a bucket passes through the coordinator, and each export leaves up to four small files in the hidden folder.

**Tests.** `tests/output/test_publication.py`, and the model in `crates/delta/src/publication`.

**Found by** independent testing of the clients and of their record, at 31fb1c37.
