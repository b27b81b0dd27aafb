# With `truncated_rows`, a CSV column that only the folders had was NULL

**Showed.** A table declared `day`, its files lay in `day=.../` folders without that field, and `PARTITIONED BY` was left out. Every row had NULL.

**Cause.** A declared CSV column is a field, so folders were not consulted. Without the option the short lines fail the job. With it they were padded.

**Fix.** With that option, a row that ends before the column takes its folder's value.

The first fix filled every NULL of the column, as for JSON. So the whole row `2,,b` in `status=raw/t/` got the status `raw`, which was a new
wrong answer. Now the parser notes each row's number of fields, and a field that is there keeps its NULL.

A column that is `NOT NULL` was checked before the folder's value was filled in, so such a row failed the job or was skipped, in JSON too. The reader
now knows whether the file's folder has a value (`test_a_folder_gives_its_value_to_a_column_that_is_not_null`).

**Cost.** With the option, a batch holds one more number for each row.

**Tests.** `test_a_folder_gives_its_value_to_the_truncated_rows_of_a_csv_file` and
`test_an_empty_csv_field_does_not_take_the_value_of_a_folder`, in `tests/input/test_exact_reading.py`.

**Found by** the testing of the clients. The testing of the SQL fixes found the fault of the first fix.
