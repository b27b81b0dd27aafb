# Two things that a copied warehouse changes were in no guide

**Showed.** In a restored bucket, `VACUUM ... FORCE` gave 0 and left a deleted row's file for another retention. And after going back to 31fb1c37, a copied warehouse read and wrote the old copy of a table that is registered inside it.

**Cause.** A file's age is the store's, which a restore resets. And 31fb1c37 ignores the relative path that we now keep beside such a table's location.

**Not mended in code.** To trust a log's times over the store's would let a wrong clock delete live files. A new format of the catalog would stop 31fb1c37 from opening any warehouse, for the sake of a rare one.
The guide now tells of the first, and the changelog has the step for the second.

**Found by** independent testing of backups and the upgrade, at 27b68234.
