# A Parquet column without values changed the type for all other files

**Showed.** pandas writes a column without values as doubles. One such day made doubles of a folder's decimals and integers, so `fee * 3 = 3.30`
found no row, and `'R-' || ref` gave `R-70012.0`. If the column was text or a time, every query of the folder failed.

**Cause.** Reading let a column of NULLs fit any type, but inference merged the types of all sampled footers alike.

**Fix.** A column, or a part of a nested one, has no say if its statistics count only NULLs, or its file has no rows. If no sampled file has a value,
their types are widened, or if the files cannot be merged, the first decides. Values of another type outside the sample fail the job.

Where no statistics count a column's NULLs and the sampled files give it several types, inference reads its pages, up to the first value. It does not read
a column that takes 1 MiB more in one row group than its levels alone can, which is taken to have values. A million NULLs take a few KiB, and a million lists that are by turns NULL
and empty about 260. A fixed limit of 1 MiB gave some millions of those a say. Without a limit, planning would download whole columns that have values.

An inferred CSV or JSON column without values is still text, and a table of numbers refuses it. The error now advises a cast or a declaration first,
since `overwrite_schema` would drop the other days.

**Cost.** An empty file no longer widens a column that has values. So if the sample has only integers and empty doubles, a fraction outside it fails the job.
A sampled file whose pages are read has its footer read again, and takes up to one request for each such column and row group. That was not timed.

**Tests.** `test_a_parquet_column_without_values_has_no_say_in_the_type` and the six after it, in `tests/input/test_exact_reading.py`.

**Found by** the testing of an analyst's work, at 87c7c20.
