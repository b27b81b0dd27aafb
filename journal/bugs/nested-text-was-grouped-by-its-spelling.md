# Nested text was grouped by its spelling

**Showed.** `GROUP BY`, `DISTINCT` and `array_distinct` kept `[{"day": "25/01/2027"}]` apart from `[{"day": "2027-01-25"}]`, and so for maps.

**Cause.** The check took structs apart in the plan, which cannot be done within a list or a map. A refusal would have broken `SELECT DISTINCT *` over ordinary JSON.

**Fix.** The function that makes keys follows the lookalike's path through the array itself. The job fails only if two groups differ in nothing but a spelling.

**Cost.** Such a query gains a window for each reading. A function of lists fails for two spellings in one field, even if other fields tell the items apart.

**Tests.** `test_a_list_of_structs_does_not_part_two_spellings`, `test_nested_text_is_grouped_unless_a_value_has_two_spellings` in `tests/input/test_lookalike_uses.py`.

**Found by** our own listing of the uses of inferred text, after 31fb1c37.
