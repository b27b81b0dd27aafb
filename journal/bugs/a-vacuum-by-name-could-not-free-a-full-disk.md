# A `VACUUM` by name could not free a full warehouse

**Showed.** On a full disk, `VACUUM t` failed after a minute and freed nothing. The same by the table's path worked.

**Cause.** A run on a named table first writes its venue, which has bytes.

**Fix.** A `VACUUM` on a full disk goes without a venue.

**Cost.** If the table's name passes to another just then, that id can vacuum both.

**Tests.** `test_a_vacuum_by_name_frees_a_full_warehouse` in `tests/warehouse/test_vacuum_safety.py`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
