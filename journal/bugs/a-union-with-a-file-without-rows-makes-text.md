# A union with a file without rows makes text of a table

**Showed.** `CREATE OR REPLACE TABLE t AS FROM t UNION ALL FROM 'today.csv'` makes text of every column if the file has only its header. DuckDB does the same.

**Cause.** The file's columns are inferred as text, and the union is coerced to that before they can be offered to the table as NULL.

**Fix.** None was built. Coercion would have to know which columns have no values, and that is only worked out from the coerced plan. Declare the file's columns, or use `INSERT`.

**Tests.** `test_a_union_with_a_file_without_rows_does_not_make_text_of_a_table` is expected to fail.

**Found by** independent testing of SQL and files, at 27b68234.
