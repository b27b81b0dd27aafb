# A model's bare NULL made text of a column of numbers

**Found** by independent testing of the clients, at 50d8d599.

**Showed** under `sync_all_columns`: after `null as n`, the `max` of 9 and 10 was 9. A map whose type changed gave a syntax error.

**Cause.** The adapter called the type of a bare NULL text, as a new table stores it. And no `CAST` can name a map.

**Fix.** The model's query casts each such column, item or field to the table's type. Passing over the change of type would not do: when another column changes,
the new rows are stored first, and are then really text. A map keeps its type.

**Cost.** One more `DESCRIBE` for a model with `on_schema_change` or a strategy of its own.

**Tests.** `test_sync_all_columns_does_not_make_text_of_numbers_for_a_bare_null`, `test_sync_all_columns_keeps_the_type_of_a_map`.
