# Polars' objects were stored as their addresses

**Found** by trying a lead from the testing of the clients, at 50d8d599.

**Showed** when ADBC ingested a Polars column of UUIDs. The table had `8087c64b8c7f0000`, and there was no error.

**Cause.** Polars exports a column of Python objects as their addresses, in a `fixed_size_binary(8)` without any metadata.

**Fix.** Flight refuses a column or a parameter of that type.

**Cost.** Real values of that type must be cast to plain binary first.

**Tests.** `test_the_addresses_of_polars_objects_are_not_stored_for_their_values`.
