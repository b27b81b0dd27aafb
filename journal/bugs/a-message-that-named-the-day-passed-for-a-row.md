# A server's message that named the day passed for a row

**Showed.** `{"error": "no such export", "day": 3}` in `day=3/` replaced the stored day by one row of NULLs. With inferred columns, the CSV line `day,not found` emptied it.

**Cause.** A file passes if it shows one of its table's columns, and those included the columns that come from folders.

**Fix.** A column that the folders name shows nothing, unless the table has no other.

**Cost.** A JSON file in which every row has only its day needs a `_SUCCESS`. A message with the key of another column, such as `id`, still is a row.

**Test.** `test_a_message_that_names_the_partition_column_shows_no_column`.
