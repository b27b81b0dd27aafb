# Delta tables were misread where Spark spells things in other ways

**Showed** as NULL in every column with the mapping mode `None`, no rows found with the mode `NAME`, NULL for a file that spells a
physical name in another case, and a table that could not be read because a decimal partition was `0E-18`.

**Cause.** Names and modes were compared exactly, and the kernel and our reader each decided for themselves whether columns are
mapped. Partition values were parsed three times, by the kernel, `deltalake` and Arrow, and each refuses some.

**Fix.** Only our code decides on the mapping, in any case, and matches names exactly first and then in any case. The log is replayed
without the libraries parsing partition values, and ours takes exponents.

**Cost.** None.

**Tests.** The last tests of `tests/input/test_delta_input.py`, and `test_a_decimal_partition_value_with_an_exponent_is_read_and_replaced`.

**Found by** the outside review of 63ed452, which gave the first cases.
