# Added amounts passed for ids

**Showed.** Amounts that were loaded into a `TEXT` column gained no note if their sample, or a file's least and greatest text, were whole
numbers. `DELETE WHERE v < '5.00'` then took 250.75. A partition's date that a function had spelled was not checked against another
spelling.

**Cause.** Bare digits were exempted for the sake of ids, by the sample and the bounds alone.

**Fix.** The writer looks at each row of such a column until it finds a number with a point or a comma. The file's statistics then say so, under `reweaveFractions`, with no
row's value, and the commit adds the note. To note every column of ids, and spare its digits row by row, was passed over: each join on them would have paid for the check.
Partitions are compared under any added note, but only by their dates and times, so the versions `1.1` and `1.10` stay two.

**Cost.** A search of each such text as it is written. One `1.5` among a file's ids now brings the note wherever it stands, and not only in the sample. Text inside a struct or a list is not searched.

**Tests.** `tests/input/test_unnoted_text.py`.

**Found by** independent testing of the second fixes, at be84561b.
