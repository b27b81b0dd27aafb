# One declared name made a row pass for the header

**Showed.** A file without a header lost `1,SCAN,7` if its second column was declared as `scan`.

**Cause.** A line with any declared name was not judged.

**Fix.** Only a line with all the names is spared. Any other is refused if it looks like a row.

**Cost.** A header such as `city,2025` over numbers, declared as `city` and `n`, takes `'has_header' 'true'`.

**Tests.** `test_a_first_row_is_not_dropped_because_one_value_is_its_columns_name` and `test_one_declared_name_does_not_make_a_header`, in
`tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
