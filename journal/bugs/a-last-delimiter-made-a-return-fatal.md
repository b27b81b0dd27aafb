# A stray return was fatal if lines ended in a delimiter

**Showed.** A file of two columns with such lines was refused for mixed line ends.

**Cause.** The empty last field made a record [wide enough for two rows](returns-under-a-line-feed-become-one-value.md).

**Fix.** That field does not count.

**Tests.** `test_a_stray_return_stays_in_its_value_if_lines_end_in_a_delimiter`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
