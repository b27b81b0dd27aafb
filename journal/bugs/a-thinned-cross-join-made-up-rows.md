# A thinned cross join made up rows that failed

**Showed.** "Divide by zero", though every row of a `LEFT JOIN` had a match and no divisor was 0.

**Cause.** The cross join on its right side made only the pairs that a later join wanted. The other rows were padded, and divided before that join
dropped them.

**Fix.** A cross join is not thinned on the side that decides another's matches.

**Cost.** Such a join makes all its pairs.

**Tests.** `test_a_thinned_cross_join_makes_up_no_row_that_fails`, in `tests/sql/test_planned_meaning.py`.

**Found by** independent testing of the queries, at 31fb1c37.
