# A link out of the allowed prefixes revealed the name of a file beyond it

**Showed** in the error of a query over a folder that held a link to a forbidden one.

**Cause.** The listing followed the link, and the refusal named the first file that it found there.

**Fix.** A refusal names only the link that leads out (`storage/folder.rs`).

**Cost.** None.

**Tests.** `test_a_link_does_not_reveal_the_names_beyond_it` in `tests/sharing/test_security.py`.

**Found by** reviewing and testing the engine after 63ed452.
