# A Parquet column without values was refused for its type

**Showed.** "It is Int32, but the table has Timestamp: declare it as it is stored", for one file among many, in which `delivered_at` was
always NULL. DuckDB stores such a column as integers, and pandas as doubles. No declaration fitted all the files.

**Cause.** [The refusal to make a time of a number](readers-bent-values.md) went by the types alone.

**Fix.** Rows that are all NULL fit any declared type.

**Cost.** None.

**Tests.** `test_a_column_without_values_may_be_stored_as_any_type` in `tests/input/test_exact_reading.py`.

**Found by** reviewing and testing the engine after 63ed452.
