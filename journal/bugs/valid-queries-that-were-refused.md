# A subquery in a LEFT JOIN's ON, and three other valid forms, were refused

**Showed.** `LEFT JOIN u ON t.k = u.k AND u.day = (SELECT max(day) FROM u WHERE k = t.k)` was refused, and so was
`(SELECT count(*) FROM unnest(t.list))`. `DISTINCT ON (k, k)` gave an internal error. The largest LIMIT with an OFFSET was called negative.

**Cause.** A subquery could be joined only above its operator, and decorrelation did not know the operator round a lateral `unnest`.
DataFusion miscounts repeated keys, and adds a LIMIT to its OFFSET.

**Fix.** The subquery is joined to the side that it uses. Repeated keys and endless limits are dropped first.

**Cost.** None. A subquery that uses both sides of an outer join is still refused.

**Tests.** `test_a_valid_query_is_answered` in `tests/sql/test_optimizer.py`.

**Found by** reviewing and testing the engine after 63ed452.
