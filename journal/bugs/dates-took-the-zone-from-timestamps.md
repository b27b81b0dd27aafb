# A file of dates took the zone from a folder's timestamps

**Showed.** Where one Parquet file had dates and another timestamps with a zone, the column had none, so `AT TIME ZONE` shifted its times the wrong way.
A date after 2262 failed the job. A file with a zone also lost it if it lay outside a sample that had none.

**Cause.** Inference took the type of DataFusion's union, which for a date and any timestamp is nanoseconds without a zone. The check of an unsampled
file casts its values back, which does not show a lost zone.

**Fix.** Dates take the timestamps' type. A zone that the sample missed fails the job.

**Cost.** Such a folder needs declared columns.

**Tests.** `test_dates_among_parquet_timestamps_cost_them_neither_zone_nor_range` and `test_a_zone_that_the_sample_missed_is_not_dropped`, in
`tests/input/test_exact_reading.py`.

**Found by** following a lead from a reading of the code.
