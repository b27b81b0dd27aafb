# An empty list makes text of numbers

**Showed.** Under `sync_all_columns`, a file whose lists are all empty makes text of the stored lists' numbers.

**Cause.** Only whole columns of text are tested for values.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_an_empty_list_in_a_file_does_not_make_text_of_stored_numbers`.

**Found by** independent testing of the second fixes, at 65ace717.
