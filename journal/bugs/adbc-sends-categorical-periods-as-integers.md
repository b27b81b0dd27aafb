# ADBC sends categorical periods as integers

**Found** by independent testing of the clients, at 27b68234.

**Shows** as 684 and 685 in a table, for a categorical column of pandas' months. Plain periods are refused, and so are these in the package's own upload.

**Cause.** The driver drops the extension type of a dictionary's values.

**No fix is possible** in a server: one that only records gets the very schema of a categorical column of those integers, pandas' note included. The guide had promised the package's refusal, and now names the difference.

**Tests.** `test_adbc_sends_categorical_periods_with_the_schema_of_categorical_integers`. `test_an_ingest_refuses_periods_that_are_categories` is expected to fail.
