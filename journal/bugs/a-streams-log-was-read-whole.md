# A file of a stream's log was read whole, however large

**Showed.** A huge file in `_spark_metadata` took the planner past its memory, and the error blamed the script. An old stream's compact file has gigabytes.

**Cause.** Each file was fetched into memory before it was parsed.

**Fix.** It is read line by line, and only the names are kept. A line of over 1 MiB counts as damage.

**Cost.** An entry must be on one line, as Spark writes it.

**Test.** `test_a_huge_file_in_a_streams_log_is_not_read_whole`.

**Found by** reading the listing.
