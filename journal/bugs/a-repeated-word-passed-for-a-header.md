# A row of one repeated word passed for a header

**Showed.** `location` over `unknown;unknown` and `51.5;-0.12` lost its first row.

**Cause.** That is one line over [a table with two columns of numbers](a-title-over-tabs-was-refused.md).

**Fix.** Such a header must not repeat a name. Otherwise the file takes `skip_rows`. With two different words it has just the bytes of a title over a table.

**Tests.** `test_a_first_row_of_one_repeated_word_is_no_header`, in `tests/input/test_csv_layout.py`.

**Found by** independent testing of the readers, at 50d8d599.
