# A query's stored rows were never deleted

**Showed.** Rows outlived `--retention`, and three queries that were too large left no room for one that had fitted.

**Cause.** [Naming parts by their content](a-reruns-rows-counted-twice.md) changed the form of their names, and the clean-up deletes
only names that it knows.

**Fix.** It knows the new form, and that of 31fb1c37.

**Tests.** `tests/commit/test_stored_rows.py`.

**Found by** independent testing of the fixes to recovery, at c938edd0.
