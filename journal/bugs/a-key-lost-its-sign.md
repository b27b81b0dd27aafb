# An aggregate of a float that was also its key saw 0.0 for -0.0

**Showed.** `count(DISTINCT f::TEXT) ... GROUP BY f` gave 1 for 0.0 and -0.0.

**Cause.** A key is made canonical below the aggregate, in the very column that the calls read.

**Fix.** The calls read a copy of the column as it was.

**Cost.** None.

**Tests.** `test_an_aggregate_of_its_own_key_sees_a_negative_zero` in `tests/sql/test_computed_once.py`.

**Found by** reviewing and testing the engine after 63ed452.
