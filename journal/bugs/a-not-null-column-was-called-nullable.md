# A `NOT NULL` column was called nullable

**Showed.** `DESCRIBE`, `information_schema.columns` and the drivers' listings called every column nullable.

**Cause.** They showed the schema that queries are planned with, which trusts no such declaration.

**Fix.** They show the declared one. A query's columns are still nullable.

**Tests.** `test_describe_shows_that_a_column_takes_no_null` in `tests/warehouse/test_stored_values.py`.

**Found by** reading the guides of 31fb1c37 against its promises.
