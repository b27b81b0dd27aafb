# An empty object satisfied a pattern, and an overwrite lost its rows

**Showed.** An overwrite from `s3://lake/{leeds,york}/*.csv` dropped the rows of York, whose only object was empty. It had been refused before.

**Cause.** The listing now kept such an object for the [check for failed downloads](a-failed-download-emptied-a-table.md), which passes it beside sound files.

**Fix.** In a bucket, a pattern that matches nothing else is refused again.

**Tests.** `test_a_pattern_that_matches_only_an_empty_object_still_costs_no_rows`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
