# A VACUUM emptied an inner table whose log was a link

**Showed** as a table within another's folder that had lost its live files after a plain `VACUUM` of the outer one.

**Cause.** Inner tables were known by `/_delta_log/` in a listed path. Since [the listing follows no link](a-vacuum-deleted-through-a-link.md), such a log is listed as itself, with no slash after it.

**Fix.** A path that ends in `/_delta_log` marks a table too.

**Cost.** None.

**Tests.** `test_a_vacuum_leaves_an_inner_table_whose_log_is_a_link`.

**Found by** independent testing of VACUUM, at 9e588818.
