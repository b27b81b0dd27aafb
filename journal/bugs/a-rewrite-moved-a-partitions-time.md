# `OPTIMIZE` moved the time of a partition, as Spark reads it

**Showed** by the offset of a Spark that writes partition values without a zone.

**Cause.** A rewritten file's value was spelled anew, with a `Z`.

**Fix.** A task keeps the spelling of the files that it has rewritten, in an edit too.

**Cost.** If one task of an edit rewrites files with both spellings of one value, all get the `Z`. `OPTIMIZE` never joins those.

**Tests.** `test_optimize_keeps_the_time_of_a_partition_that_has_no_zone`.

**Found by** independent testing of the edits, at 31fb1c37.
