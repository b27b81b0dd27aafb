# dbt ignored the length of a varchar

**Showed.** `varchar(3)` in a contract or in a seed's `column_types` took longer text.

**Cause.** The table is made from a query, whose cast ignores the length.

**Fix.** The statement that writes the rows checks it, as it does a contract's constraints. Other writers are not bound.

**Test.** `test_a_varchar_takes_no_longer_text`.

**Found by** trying the relatives of mended bugs, at 29ae177f.
