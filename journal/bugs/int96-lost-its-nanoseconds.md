# INT96 lost its nanoseconds although they were declared

**Showed.** A Parquet `INT96` time, as Impala and Hive write it, ended in three zeros in a `TIMESTAMP(9)` column.

**Cause.** It was always decoded as microseconds, because the library's nanoseconds silently wrap around after 2262.

**Fix.** Where the table has nanoseconds, the library gives the twelve bytes, and we convert them with a check of the range. Delta tables and
files in Spark's Julian calendar have no nanoseconds, and are read as before. An inferred column stays microseconds, as in DuckDB.

**Cost.** Bytes of a fixed length of twelve that are declared `TIMESTAMP(9)` are taken for `INT96` too.

**Test.** `test_int96_keeps_its_nanoseconds_where_they_are_declared`, in `tests/input/test_exact_reading.py`.

**Found by** the testing of the clients.
