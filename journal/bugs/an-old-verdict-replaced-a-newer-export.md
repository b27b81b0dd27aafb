# An unpublished export of 31fb1c37 replaced a newer one

**Showed.** Monday's export died after its verdict, under 31fb1c37. Tuesday's succeeded. Monday's id was sent again, and the file had Monday's rows.

**Cause.** Such a verdict has no [turn](../publishing-an-export.md), so no later export finished it first.

**Fix.** It takes a turn before it is published, so it cannot race a new export. If it has been overtaken it is only marked, and gives 0 like any export that
was replaced since. It is overtaken by a published turn of this release [that is no older](an-older-turn-overtook-an-export.md), by a published verdict with a later time, and by a file that is younger than it and
than every mark.

The same goes for a commit on a disk whose turn is not the last. A run without an id frees its turn, which a racing export may take behind a later one. Independent
testing found that by reading, and `test_an_export_that_died_in_a_freed_turn_does_not_replace_a_later_one` arranges it.

**Not chosen.** The file's time alone. Of two such verdicts, the earlier may be published late, and would then hide the later.

**What is left.** Among verdicts of 31fb1c37, only the store's times tell the order. A copy of the folder that resets them loses it.

**Tests.** `test_an_unpublished_export_of_the_last_release_does_not_replace_a_newer_one`,
`test_unpublished_exports_of_the_last_release_appear_in_the_order_of_their_commits`.

**Found by** reading the fixes to outcomes, at 50d8d599.
