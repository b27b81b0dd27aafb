# Declared types and options of CSV changed values in ways that nobody asked for

**Showed.** A Parquet column of seconds that was declared `TIMESTAMP` gave times in January 1970, and 20270104 as a `DATE` gave the year 57467.
Other declared types gave other values than a `CAST`. With `'escape' '\'`, `C:\data` lost its backslash. `'null_regex' 'NA'` made NULL of
`CANADA`. Long ids that end in `.0` were merged as doubles. One `Infinity` made text of a column, as did `'schema_infer_max_rec' '1'`.

**Cause.** The Parquet reader used Arrow's casts, without the corrections and refusals of a query's. The rest were slips of their own.

**Fix.** A declared type is prepared as a query's cast is, and none goes between a number and a time. An escape is dropped only before
a quote or itself. `null_regex` must match a whole field. A whole number is checked with or without its point.

**Cost.** A table that declared a number as a time must convert it in the query. A `null_regex` that matched a part of a field needs `.*`.

**Tests.** In `tests/input/test_exact_reading.py`, those of declared types, `test_an_option_of_csv_changes_no_other_value`, and
`test_ids_are_not_merged_because_their_column_is_inferred_as_doubles[with a point]`.

**Found by** reviewing and testing the engine after 63ed452.
