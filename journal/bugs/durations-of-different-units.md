# Durations of different units were read as one column

**Showed.** One Parquet file had a second as 1,000,000 microseconds, and another as 1,000,000,000 nanoseconds. Both were read as they
stood, and summed.

**Cause.** Parquet has no durations. They are integers, and their unit is only in a schema that Arrow's writers add, which we ignored.

**Fix.** A table remembers the unit that its sample had. A file with another unit fails a job that reads the column. The column stays
a `BIGINT`, as in DuckDB, since a Delta table could not hold a duration. At first only whole columns were compared. Now each duration inside
a struct, a list or a map is too, by its path.

That first failed a job that read any field of the column, even if the table declared only another. Now a nested duration is compared only if
the table's type has it, and the query uses it or a value that holds it.

**Cost.** Such files must be read as separate tables. A use is traced through other names, tests for NULL and a list's item at a constant position. A struct that passes through
a union counts as used in full, and so does a map or an unnested list. There, declare only the fields that you need. A pinned table has one more field
in the job log, which is empty in older logs.

**Tests.** `test_durations_of_different_units_are_not_mixed`, in `tests/sql/test_corners.py`, and
`test_nested_durations_of_different_units_are_not_mixed`, `test_durations_in_a_field_that_is_not_read_may_have_different_units` and
`test_durations_in_a_field_are_compared_however_it_is_read`, in `tests/input/test_exact_reading.py`.

**Found by** the testing of the clients, for nested durations, and the testing of the SQL fixes, for the needless failure.
How the first case was found was not recorded.
