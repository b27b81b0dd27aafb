# A column without values made text of stored numbers

**Found** by independent testing of [the fix for a bare NULL](a-bare-null-made-text-of-numbers.md). 50d8d599 has it too.

**Showed** under `sync_all_columns`, after a day's JSON file in which a column was all null, or `null as n` in an upstream table: the `max` of 9 and 10 was 9.
And a bare NULL for a map failed its model.

**Cause.** Such a column is text by the time the model reads it, and numbers come back from text unchanged, so the table was rewritten.
No `CAST` can name a map, so that NULL was stored as text among the new rows.

**Fix.** Once the new rows are stored, each column of text that has no value there is read as a bare NULL, and so takes the table's type.

**Cost.** One query for each column that would become text. A model that means to make text of a column does so only with its first value.

Fields and items took [another fix](an-empty-list-makes-text-of-numbers.md).

**Open.** By the code, a column still does it under a project's own strategy, which is given the stored table itself.

**Tests.** `test_a_column_without_values_does_not_make_text_of_stored_numbers`, `test_a_column_becomes_text_only_with_a_value`, `test_a_bare_null_takes_the_type_of_a_map`.
