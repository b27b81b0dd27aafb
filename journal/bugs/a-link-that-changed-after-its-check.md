# A link that changed after its check led out of the allowed prefixes

**Showed** with a loop that pointed one link in an allowed folder by turns at an allowed commit and at a forbidden one. 30 of 6,000 EXPLAINs
named the forbidden table's column. Writes could be led out in the same way.

**Cause.** A path was checked, and then opened by its name.

**Fix.** The kernel is asked where the opened file really is, and that is checked too. A put, a listing, a deletion and the making of a folder
hold their folder open, check that, and work through it (`Allowed::hold` in `storage/src/location.rs`).

**What failed.** The first fix left listings and deletions to go by name, so the race could still show a name or a size, delete a file, or make a
folder outside. It also opened a put's folder for reading, and so waited for ever if that was a pipe.

**Cost.** One more check for each request, where prefixes are set. A listing now fails at any link that leads out, even to an empty folder.
Without `/proc` there is only the first check.

**Tests.** `a_link_that_changes_after_its_check_does_not_lead_out`, `a_link_that_changes_lets_nothing_outside_be_listed_deleted_or_made` and
`a_put_below_a_pipe_does_not_wait_for_its_writer` in `crates/storage/src/tests.rs`.

**Found by** reviewing and testing the engine after 63ed452.
