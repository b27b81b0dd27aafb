# A table that was registered by a link kept the link's first target

**Showed** when `current` was pointed from `warehouse/day1` to `warehouse/day2`, and the table still gave the first day's rows.

**Cause.** [An earlier fix](a-copy-changed-the-originals-table.md) stored the path from the warehouse to the table with all links resolved.

**Fix.** A table is inside only if its location is spelled as one in the warehouse, and the rest of its path is stored as spelled.

**Cost.** A table that is registered through a link from outside does not go with a warehouse that is moved.

**Tests.** `test_a_table_that_is_registered_by_a_link_follows_it`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
