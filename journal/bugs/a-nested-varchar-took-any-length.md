# A `VARCHAR(n)` within a list, a map or a struct took texts of any length

**Showed** as a commit that Spark would have refused.

**Cause.** Spark notes such a type as one text on the outer column. Only a plain `varchar(n)` was read from there.

**Fix.** The texts within the column are checked against the limits in that type, in order.

**Cost.** A table is refused if its fields have names that make that type ambiguous.

**Tests.** `test_the_length_of_a_nested_varchar_is_enforced` in `tests/output/test_delta_output.py`.

**Found by** reviewing and testing the engine after 63ed452.
