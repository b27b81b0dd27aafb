# A link that changed after its check led out of the allowed prefixes

**Showed** with a loop that pointed one link in an allowed folder by turns at an allowed commit and at a forbidden one. 30 of 6,000 EXPLAINs
named the forbidden table's column. Writes could be led out in the same way.

**Cause.** A path was checked, and then opened by its name.

**Fix.** The kernel is asked where the opened file really is, and that is checked too. A put opens its folder, checks that, and writes through
the open folder (`storage/src/folder.rs`). Listings and deletions still go by name. So such a race may show a name in an error, or make an
empty folder, and can delete only a file that has the name of one of the job's own.

**Cost.** One more check for each request, where prefixes are set. Without `/proc` there is only the first check.

**Tests.** `a_link_that_changes_after_its_check_does_not_lead_out` in `crates/storage/src/tests.rs`.
