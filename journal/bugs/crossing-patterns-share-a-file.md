# Two registered patterns share a file

**Showed.** One user has `east-*.csv`. Another may register `*-2027.csv`, and so stops her export to `east-2027.csv`.

**Cause.** The check asks only whether one pattern matches the other's text.

**Still open.** No fix has been tried, for lack of time. It needs the intersection of two patterns.

**Test.** `test_a_crossing_pattern_does_not_take_anothers_registered_file`.

**Found by** independent testing, at 50d8d599.
