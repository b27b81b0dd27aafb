# A half in JSON is rounded away from zero

**Showed.** `(j -> 'w')::INT` of 2.5 is 3, where DuckDB has 2.

**Cause.** DuckDB has a type for JSON, and casts its numbers as doubles, whose halves go to the even integer. Our JSON is text, and is cast as text is in both.

**Still open.** We tried to round to even where `->` stands right inside the cast, and undid it. That gave 2, but a subquery's column `w` of the same value is
plain text, and still gave 3. So `(j -> 'w')::INT = w::INT` became false, which is true today and in DuckDB. A whole fix needs a type for JSON.

**Cost.** None.

**Tests.** `test_a_half_in_json_is_cast_to_the_even_integer` in `tests/sql/test_corners.py`, which is expected to fail.

**Found by** the testing of an analyst's work, comparing queries with DuckDB.
