# An export that had delivered its rows gave 1

**Showed.** A reader moved the folder away as soon as it saw `_SUCCESS`. Without a cluster, 19 exports of 40 gave 1. On one, they stayed `unknown`.

**Cause.** The mark could not be written, so the reading that had seen the commit failed. The next found no verdict.

**Fix.** Once all parts have been seen in place, an error counts only while the verdict is still there.

**What is left.** A coordinator that dies in that moment has a successor which finds no folder, and says `unknown`.

**Test.** `test_an_export_that_is_collected_as_soon_as_it_has_its_success_gives_0`.

**Found by** independent testing of the core, at 50d8d599.
