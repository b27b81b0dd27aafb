# Damaged rows in `--state` were given as a query's answer

**Showed.** With the second half of a stored part zeroed, half of the rows were printed, with exit code 0.

**Cause.** An Arrow stream has no checksum, and takes zeros for its end.

**Fix.** Each stored part, and each list of parts, ends in a checksum of its name and its bytes. A damaged one fails the
fetch.

**Cost.** One hash and one copy of each part. Results that an older version stored cannot be fetched, and their lists
are not expired.

**Tests.** `test_damaged_rows_in_the_state_are_not_given_as_the_answer` in `tests/clients/test_results.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
