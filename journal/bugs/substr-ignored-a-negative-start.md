# `substr` with a negative start gave the whole text

**Showed.** `substr(phone, -4)` was the whole number, and `substr(phone, -4, 2)` was empty. DuckDB and Spark both count from the end.

**Cause.** DataFusion follows PostgreSQL, to which such a start lies before the text. We listed that as a difference, but nobody writes
a negative start to get the whole text.

**Fix.** Unless the start is a literal that is not negative, the call goes to a function of our own (`dialect/substrings.rs`).

**Cost.** A script that relied on PostgreSQL's reading must write `greatest(start, 1)`. Our function walks the text letter by letter.

**Tests.** `test_substr_counts_a_negative_start_from_the_end` in `tests/sql/test_implied_casts.py`.

**Found by** reviewing and testing the engine after 63ed452.
