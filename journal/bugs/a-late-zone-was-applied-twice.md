# A time with a zone after the sample was shifted twice

**Showed.** `AT TIME ZONE` moved a late `12:00:00+09:00` of JSON once more, where the sampled times had no zone.

**Cause.** Only CSV refused such a time, and not even that if it ended in ` UTC`.

**Fix.** The table notes which columns and fields had no zone in the sample, and those take none. The note is in the existing list `untyped`, so stored jobs
keep their format.

**Cost.** A file that mixes both kinds only after its sample must have its columns declared.

**Tests.** `test_at_time_zone_does_not_shift_a_late_json_time_with_an_offset_twice` and `test_a_zone_after_the_sample_needs_one_in_the_sample`, in
`tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
