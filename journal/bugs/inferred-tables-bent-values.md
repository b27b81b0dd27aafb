# What a sample missed was dropped, rounded or reinterpreted

**Showed.** A JSON key or a Parquet column that first came after the sample was dropped. Keys that differed in case were two
columns. 64-bit ids were merged because a NaN, or another file, made their column doubles. 20270104 was read as that many days.

**Cause.** Inferred tables were read by the rules for declared ones. A cast was trusted if it seemed to widen, or could be undone.

**Fix.** In an inferred table, a key, column or field that the table has no place for is an error. Every cast of a Parquet column
must be between kinds that could have been merged, and must give the same values when it is undone. An integer in text must fit
a double exactly. Keys are merged in any case, unless one object has both. A column without a value in the sample gets a note.

At first a JSON line with such a key counted as malformed, so `on_malformed=skip`, which the message advised, dropped every good line
of a kind that the sample had missed. A line that is valid JSON now fails the job for this, whatever that option says.

**Cost.** Such tables must be declared, even for a query that does not use the odd column. Widened columns are cast twice.

**Tests.** In `tests/input/test_exact_reading.py`, those of samples, keys, ids and unsampled files.

**Found by** the outside review of 63ed452, which gave the first cases.
