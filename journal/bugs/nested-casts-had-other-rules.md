# Nested casts had other rules

**Showed.** `CAST({'a': 20270101} AS STRUCT<a DATE>)` gave the year 57467. Inside a struct, 2.5 became 2, a zoned time went by UTC, and `'\x41'` became four bytes.

**Cause.** Those rules looked only at the outermost type.

**Fix.** They follow lists and structs. A nested cast between a decimal and a boolean is still refused.

**Test.** `test_a_nested_cast_follows_the_rules_of_a_plain_one`.

**Found by** trying the relatives of mended bugs, at 29ae177f.
