# A filter skipped a Parquet file by statistics that had been rounded

**Showed.** An inferred table had dates, and one file outside the sample had `2027-01-01 10:00`. `x >= '2027-01-01 09:00'` found nothing,
and the job succeeded. The same went for more decimal places, a finer unit of time, and doubles among floats.

**Cause.** A file's values may not be rounded to an inferred type, but its bounds were, as for a declared one. The file was then skipped, so
the check of its values never ran.

**Fix.** The bounds of row groups and pages are cast by the same rule as the values. Those that would change are not used, so the rows
are read, and fail the job. Bounds that the cast leaves alone are true of the finer values too. Bloom filters were already used only
where the cast is exact.

**Cost.** None for files that have the table's type.

**Test.** `test_an_unsampled_parquet_file_is_not_skipped_by_rounded_statistics`, in `tests/input/test_exact_reading.py`.

**Found by** the testing of the clients.
