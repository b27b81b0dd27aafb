# ADBC wrote while its program took itself to be in a transaction

**Showed.** If no coordinator answered as ADBC connected, it only warned "Cannot disable autocommit". A later `DELETE` committed, and `rollback()` did nothing. After a restart, an ingest or a prepared statement
committed inside a transaction. Both were listed among the limits.

**Cause.** What we knew of a driver lived with its TCP connection, which the driver makes anew without a word. On a new one, these look just like a driver with `autocommit=True`.

| Option | Against |
|---|---|
| Refuse writes on a connection that has not asked about transactions | After each takeover, every driver with `autocommit=True` would have to connect again |
| A cookie | The driver keeps none unless it is told to |
| **A word after the token** | Chosen. The driver repeats the `authorization` header of any answer in all its later calls |

**Fix,** which was [corrected](adbc-took-its-headers-late.md). The answers to its first question, to a begin and to an end each set that word. A write from this driver runs only if the word says autocommit. So the driver carries its own state to any coordinator.

**Cost.** A driver that connected during an outage must connect again before it writes, even with `autocommit=True`. A proxy must pass the header both ways, as it is.

**Tests.** `test_a_transaction_and_autocommit_both_last_when_the_driver_has_connected_anew` and the one after it. They replace two that asserted the limits.
