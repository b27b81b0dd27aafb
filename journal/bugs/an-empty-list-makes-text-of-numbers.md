# An empty list makes text of numbers

**Showed.** Under `sync_all_columns`, a file whose lists are all empty makes text of the stored lists' numbers.

**Cause.** Only whole columns of text were tested for values. A struct's field that was all null did the same.

**Fix.** Each text inside a column is tested too, at any depth, if the table has another type in its place.

No cast leads from text to a list or a struct, so beside stored structs an empty list at first failed its model. Such a value is now built anew, of NULLs.

**Cost.** One query for each such text. Inside a list of structs nothing can be built anew, for want of lambdas, and the model still fails (`test_an_empty_list_inside_a_list_of_structs_takes_the_stored_type`).

**Tests.** `tests/dbt_adapter/test_empty_lists.py`, `test_a_field_without_values_does_not_make_text_of_stored_numbers`.

**Found by** independent testing of the second fixes, at 65ace717.
