# A table's new partition breaks another's registered files

**Shows** under her pattern `feeds/*/year=2027/*.parquet`. His new table with that year is refused, but one with 2026 and then an append of 2027 pass, and her queries fail.

**Cause.** A pattern does not guard a Delta table that exists, or anybody could lock a table by registering a pattern over it.

**Still open**, and no fix was built. It would have to tell which came first, and an entry does not say when it was registered.

**Test.** `test_a_user_without_a_grant_does_not_break_registered_files_in_two_steps`, which is expected to fail.

**Found by** independent testing of the fixes to tables, after 50d8d599.
