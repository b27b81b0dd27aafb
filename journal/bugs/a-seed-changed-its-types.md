# A seed changed its types without a full refresh

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as `7 / size` giving 3, after 2.5 had become 2.0.

**Cause.** They were always inferred anew.

**Fix.** A column keeps its type if the values fit it. Always keeping it, as dbt does, would cut a time to its day. A column of text is read again as text, so
that 007 stays.

**Cost.** One `DESCRIBE`.

**Tests.** `test_a_seed_keeps_its_types_without_a_full_refresh`, `test_a_column_keeps_its_type_unless_a_value_would_change`.
