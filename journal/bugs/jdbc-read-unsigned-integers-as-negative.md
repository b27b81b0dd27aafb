# JDBC read unsigned integers as negative

**Showed.** A `UInt8` of 200 was -56 by `getObject` and `getLong`, and 18446744073709551560 by `getString`. Wider types and nested values fared alike.

**Cause.** Java has no unsigned types, and the driver hands over the bits as they are.

**Fix.** A client whose user agent names `grpc-java` is sent the next wider signed type, in rows and in every description of them.

Two other reports were the drivers' own. A plain `getObject` of a `TIMESTAMPTZ` throws. Sending it without its zone would cure that, but would break
`getObject(column, OffsetDateTime.class)`, the one way that is right in any zone. And an ADBC cursor that runs a statement again without values
gets the last ones: a capture showed that the driver sends them again. For a batch of no rows it sends none, which in Flight SQL also means the last ones.

**Cost.** Every Java client sees the wider types, and 64 bits, which `approx_distinct` has too, as `DECIMAL(20, 0)`. A proxy that replaces the user agent undoes the fix.

**Test.** `test_an_unsigned_integer_is_not_read_as_a_negative_one`, in `tests/clients/test_jdbc.py`.

**Found by** the testing of the clients.
