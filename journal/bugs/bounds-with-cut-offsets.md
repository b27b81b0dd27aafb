# A Delta file was skipped by a bound whose offset from UTC lacked its seconds

**Showed.** `WHERE since = '1900-01-01'` found no row in a file whose bounds were `1900-01-01T00:09:21.000+00:09`. The log was written by
hand, in the form that Spark's pattern for bounds gives in the zone of Paris.

**Cause.** Until 1972 some zones were off UTC by odd seconds. An offset in a bound has only minutes, so the bound is up to a minute off.

**Fix.** Bounds before 1973 are widened by a minute.

**Cost.** None to speak of.

**Tests.** `test_a_bound_whose_offset_lacks_its_seconds_hides_no_row` in `tests/input/test_delta_input.py`.
`test_early_times_keep_only_the_files_within_a_minute` in `tests/input/test_parquet_indexes.py` shows that no more skipping is lost.

**Found by** reviewing and testing the engine after 63ed452.
