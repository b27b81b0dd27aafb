# Added amounts pass for ids

**Showed.** Amounts that were loaded into a `TEXT` column gain no note if their sample, or a file's least and greatest text, are whole
numbers. `DELETE WHERE v < '5.00'` then takes 250.75. A partition's date that a function has spelled is not checked against another
spelling.

**Cause.** Bare digits were exempted for the sake of ids, by the sample and the bounds alone.

**Fix.** None was tried. A note that spares digits row by row might serve both.

**Tests.** `tests/input/test_unnoted_text.py`, all expected to fail.

**Found by** independent testing of the second fixes, at be84561b.
