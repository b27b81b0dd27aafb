# The package stored the addresses of objects

**Showed.** UUIDs from Polars' `collect_batches()` or `to_arrow()` were stored as their addresses in memory.

**Cause.** Only a `polars.DataFrame` was checked.

**Fix.** The package refuses a column of `fixed_size_binary(8)`, as Flight SQL does.

**Cost.** A sound column of that type must be cast to `binary`.

**Test.** `test_the_package_does_not_store_the_addresses_of_polars_objects`.

**Found by** independent testing of the fixes to the clients, at 29ae177f.
