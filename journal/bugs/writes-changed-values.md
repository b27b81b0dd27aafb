# A COPY changed values, or left a table that others misread

**Showed** as 1.1 stored as 1.100000000000000128, nanoseconds cut in silence, a table that nobody could read after a write to its
`void` column, timestamp partitions that Spark read hours late, and `ab` stored as the partition `6162`. Values that fit were
refused too: -0.0, `[]`, and a NULL inside a struct.

**Cause.** A column was first cast to Delta's nearest type, unchecked, and only then cast there and back. Both directions between
floats and decimals were in floating point, so their errors cancelled. A partition value was whatever Arrow prints.

**Fix.** Each leaf of a column is cast from its own type and checked. Floats and decimals meet through the float's shortest digits.
A `void` column takes only NULL and is in no file. An instant in a partition ends in `Z`, and a partition value outside the
years 1 to 9999, which `deltalake` cannot read, fails the job. The check of partition columns' types covers tables that exist.

**Cost.** A timestamp with nanoseconds now fails the job, in a new table too, until the query casts it. Casts between floats and
decimals go through text, which is slower. Tables partitioned by bytes, or with `void` inside a column, cannot be written. Folders of
timestamp partitions have other names than before; partitions are matched by value, so old ones are still replaced.

**Tests.** The sections on values and partitions in `tests/output/test_delta_output.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
