# An export of 31fb1c37 gave 0, and its file kept older rows

**Showed.** Sunday's export was by this release. Monday's was by 31fb1c37, and died after its verdict. After an upgrade its id gave 0, its draft was deleted, and the
file had Sunday's rows.

**Cause.** [An earlier fix](an-old-verdict-replaced-a-newer-export.md) took any published turn for later than a verdict without one. Its tests deleted the turns, which hid that.

**Fix.** The times of the two verdicts are compared. If they are equal, the published one stands.

**Test.** `test_an_unpublished_export_of_the_last_release_replaces_an_older_one_that_has_a_turn`.

**Found by** independent testing of the fixes to outcomes, after 50d8d599.
