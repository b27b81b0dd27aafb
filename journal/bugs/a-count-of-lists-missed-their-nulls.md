# A hot key's count of lists missed their NULLs

**Showed.** `count(x) OVER (PARTITION BY hub ORDER BY t)` gave 271,381 to 343,670 where 301,793 was right, with exit code 0. It took a hot key, and a list, struct, map or interval with some NULLs.

**Cause.** A shuffle's [census](../the-join-and-the-window.md) lets one row stand for those that are alike, and tells the NULLs of a counted column by their flag. Those types are stored in Arrow's row encoding,
where a NULL has no flag. So a block's first row stood for all. No release had the census.

**Fix.** Such a column's rows are told apart by their values. That makes more rows to tally, so this count is slower than one of integers.

**Test.** `test_a_hot_key_counts_only_the_values_that_are_not_null`.

**Found by** the tester of the speed changes.
