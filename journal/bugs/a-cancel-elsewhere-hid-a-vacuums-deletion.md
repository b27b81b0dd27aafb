# A cancel from another cluster hid what a `VACUUM` had deleted

**Showed.** On a full disk a `VACUUM` [deletes before it commits](../a-vacuum-commits-first.md). Another cluster's cancel of its id gave 0 afterwards, which says that nothing is gone. And one that had been cancelled there first still deleted.

**Cause.** The cancel and the first deletion raced only in one coordinator's memory.

| Option | Against |
|---|---|
| Refuse the abort once files are gone | If that coordinator is dead, nobody could end the run, or retry it |
| Keep a reserve in each table, and never delete first | Other programs' tables have none, and a second writer takes the room as it is freed |
| A hard link or an extended attribute as the sign | On `tmpfs` both count against the inodes |
| **A sign beside the table, made by a rename if need be** | Chosen |

**Fix.** The `VACUUM` leaves the sign, and then looks for its abort. A cancel writes the abort, and then looks for the sign. So either nothing is deleted, or the cancel says that it came too late.
Where no file can be made, the first expired file is renamed to be the sign, and gets its name back if the run turns out to be aborted.

**Cost.** Each cancel of a write to a disk asks for one more file. A cancel that came too late has still ended the run, and `--retry` finishes it. The empty sign stays until the id commits.
It takes an inode, so on a disk without any, four expired files no longer free enough for the commit.

**Tests.** `test_another_clusters_cancel_says_that_a_vacuum_of_a_full_disk_has_deleted`, `test_a_vacuum_that_another_cluster_has_cancelled_deletes_nothing_of_a_full_disk`.
