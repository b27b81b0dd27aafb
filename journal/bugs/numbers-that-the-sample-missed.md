# Numbers that the sample missed were text, without a note if they were nested

**Showed.** A JSON list was `[]` in every sampled line. Its later items 9, 10 and 100 were text, so their `max` was 9, and nothing said so.

**Cause.** What has no value in the sample is inferred as text, which takes any JSON value. The note about that looked only at whole columns.

**Fix.** The note names a column with such a part too.

**Still open.** The values are still text. Their type cannot be known without reading all files before the job is planned. We tried to refuse them, and undid it:
the plan marked such parts, and a JSON number in one was malformed if the query read its column. `max(fees[1])` then failed instead of giving 9, but so did
`sum(fees[1]::INT)` and `count(s.fee)`, which are right today. The reader cannot tell a use that goes by the alphabet from one that does not.

**Cost.** More tables get the note.

**Tests.** `test_a_part_of_a_column_that_is_empty_in_the_sample_is_pointed_out` and, expected to fail,
`test_numbers_that_the_sample_missed_are_not_compared_by_the_alphabet`, in `tests/input/test_exact_reading.py`.

**Found by** comparing inferred tables with DuckDB's, at 441de95.
