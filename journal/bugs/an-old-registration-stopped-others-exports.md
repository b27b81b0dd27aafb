# What a reader had registered in 31fb1c37 stopped others' exports

**Showed** after the upgrade, when a nightly export was refused because another user had once registered `output/*.csv`.

**Cause.** Every entry [had its place](../whose-place-it-is.md), though 31fb1c37 had never asked whose that was.

**Fix.** A new entry is marked `claimed`. One without the mark has its place only if its owner is an admin, and was not handed it by a plain user.
Judging the old entries anew fell on paper: 31fb1c37 left no record of an export without an id.

**Cost.** Files that a plain user registered in 31fb1c37 are as unguarded as they were, until they are registered again. Only the coordinator knows
the admins, so a write to an admin's old entry is refused at its commit.

**Tests.** `test_what_a_reader_registered_stops_nobodys_export` and `test_what_an_admin_registered_is_guarded`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
