# Casts misread text, and made lists of anything

**Showed.** `'90'::INTERVAL` was 90 months, and `'1030'::TIME` 1,030 nanoseconds. `'2027-01-04 23:30:00-05:00'::DATE` was the 5th.
`TRY_CAST` gave NULL for `2027-01-04 9:05`, `2027/1/4`, `.5` and `1e3`, and for the JSON string `"5"`. `'[a,b]'::VARCHAR[]` was a list of
one text. Text was cut to the unit of a coarse time that it was compared with. Decimals of over 38 digits were cut and not rounded.

**Cause.** Arrow's casts have defaults of their own, and `cast_to_type` went round what we do about them.

**Fix.** Such text is respelled before the cast. A cast of one value to a list is refused, and so is `cast_to_type`.

**Cost.** Those refusals. Text that is cast to a date is the day that is written, which may differ from the day of that text as a
timestamp, as in Spark.

**Tests.** `test_a_constant_and_a_column_give_what_duckdb_does` and `test_what_would_be_wrong_is_an_error`, in `tests/sql/test_corners.py`.

**Found by attacking the fix.** A column that was declared `DATE` still took the day in UTC, and one declared as a list still made a list of
a Parquet text (`test_a_declared_type_reads_text_as_a_cast_does`). `23:59:60` was a time of day whose hour was NULL.

**Found by a second attack.** `TRY_CAST` gave NULL for `0x1F`, `1_000`, `2027-01-04 24:00:00` and the times `9:5` and `10:30:00Z`, which are now
respelled too. That costs a cast to a double one more look at its text. `to_date` with `%z` took the day in UTC. `'\x00'` was four bytes, and is refused.
A `TIME` still ends before `24:00:00`, since Arrow's does.
A cast of text to a timestamp looks for a zone's name too, which took 1.3 s of CPU for 10 million texts where it had taken 1.1.

**Found by** reviewing and testing the engine after 63ed452.
