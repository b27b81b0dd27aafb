# An empty list makes text of numbers

**Showed.** Under `sync_all_columns`, a file whose lists are all empty makes text of the stored lists' numbers.

**Cause.** Only whole columns of text were tested for values. A struct's field that was all null did the same.

**Fix.** Each text inside a column is tested too, at any depth, if the table has another type in its place.

**Cost.** One query for each such text. No cast leads from text to a list or a struct, so an empty list does not take the type of stored structs.

**Tests.** `test_an_empty_list_in_a_file_does_not_make_text_of_stored_numbers`, `test_a_field_without_values_does_not_make_text_of_stored_numbers`.

**Found by** independent testing of the second fixes, at 65ace717.
