# A column was NULL although its value was there, or held another column's

**Showed.** In a table with the columns `a` and `A`, a Parquet file that had only `a` gave its values to both. A declared `änderung` was NULL
where the files said `Änderung`. A declared `day` was NULL under `LOCATION 'day=2027-01-{04,05}/'`, though not under `day=*/`. One
folder `hub=NULL` made text of all hubs, whose greatest was then `NULL`.

**Cause.** Each column looked for its name alone, and in any case only of ASCII. Folders in the location were never looked at, and only
Hive's word stood for NULL.

**Fix.** A stored column that has its own place in the table stands in for no other. Case is ignored in every alphabet. A folder in the
location stands in for a declared column where a file has no value, if it fits the type. `NULL` and `null` are NULL unless the column is text.

**Cost.** None.

**Tests.** In `tests/input/test_exact_reading.py`, those of twins, of names beyond ASCII, and of folders.

**Found by** reviewing and testing the engine after 63ed452.
