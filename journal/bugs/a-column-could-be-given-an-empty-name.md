# A column could be given an empty name

**Showed.** `ALTER TABLE t RENAME COLUMN a TO ""` ran, as did `ADD COLUMN` and `CREATE TABLE` with such a column. A table could not be named so, and DuckDB refuses the name anywhere.

**Fix.** A statement that defines or renames a column refuses it. A query may still bring one, since files do, and `RENAME COLUMN "" TO a` mends a table that has one.

**Beside it,** `sum(n)` over a CSV file with only its header stays refused, as in DuckDB. A column without values takes the type that it meets, and here it meets none. Any type for the sum would be a guess, which a table would then keep.
The error now advises declaring the columns.

**Test.** `test_no_statement_gives_a_column_an_empty_name`.
