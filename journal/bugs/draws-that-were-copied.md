# NOT IN and `arg_max` drew twice

**Showed.** `0 NOT IN (SELECT CASE WHEN random() < 0.5 THEN 0 END)` could be true. `arg_max` of a value that is NULL at random gave NULL.

**Cause.** NOT IN reads its rows once for a match and once for NULLs, and the copies were planned apart. `arg_max` writes its
arguments a second time into a FILTER.

**Fix.** The rows of an IN that may vary, as those under a LIMIT also do, are computed once. `arg_max` and its like refuse an argument
that is computed from a draw.

**Cost.** That refusal.

**Tests.** `test_not_in_looks_for_its_value_and_for_nulls_in_the_same_rows` and the test after it.

**More of the kind.** `floor(random() * 2) = ALL([0, 1])` held for some rows, since the operand of ALL is written out several times, as are
those of `map_extract`. An alias of a subquery that draws was drawn again in HAVING, QUALIFY and DISTINCT ON. These are refused
(`test_an_operand_that_would_be_drawn_twice_is_refused`, `test_a_value_that_would_be_drawn_again_is_refused`).

**Found by** reviewing and testing the engine after 63ed452.
