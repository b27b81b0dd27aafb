# NOT IN could see other values when it looked for NULLs

**Showed.** `(SELECT CASE WHEN random() < 0.5 THEN 1 END + i * 0) NOT IN (SELECT 1)` held for a quarter of the rows. A correlated
`NOT IN (... LIMIT 1)` with ties was planned three times, and nothing made those plans settle a tie alike.

**Cause.** NOT IN, ALL, and an IN outside a WHERE look once for a match, and again for NULLs. Each look joined the subqueries on both sides
anew.

**Fix.** `make_repeatable` joins the left side's subqueries once. It separates a correlated right side that may vary into rows and
conditions once, and marks those rows to be computed once. That also ends the refusal of one that draws.

**Cost.** Those rows are stored. If they use a query further out they cannot be, and one aggregate then compares each outer value
with all of its rows.

**Tests.** `test_a_correlated_not_in_looks_for_its_value_and_for_nulls_in_the_same_rows` in `tests/sql/test_computed_once.py`. No input was
found on which ties really came out differently.

**Found by** reviewing and testing the engine after 63ed452.
