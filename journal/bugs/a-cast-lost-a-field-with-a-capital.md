# A cast of a struct lost a field with a capital

**Found** by independent testing of the clients, at 50d8d599.

**Showed** as NULL for `userId` after `CAST(s AS STRUCT<userId BIGINT, n BIGINT>)`. By the same cast, dbt's `sync_all_columns` wiped a stored field whose case had changed.

**Cause.** The type's names are lower-cased. DataFusion matches fields by their exact names, and fills the rest with NULL.

**Fix.** The value's fields are first renamed as the type spells them, at any depth. An exact name wins, and two that are equally near are refused. The checks and
roundings before a cast pair fields in the same way, and so does dbt's guard.

**Cost.** A quoted name in the type finds a field in another case too, as in DuckDB.

**Tests.** `test_a_cast_of_a_struct_keeps_a_field_whose_name_has_a_capital`, `test_sync_all_columns_keeps_the_values_of_a_field_that_is_spelled_in_another_case`.
