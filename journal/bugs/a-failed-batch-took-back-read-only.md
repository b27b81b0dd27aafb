# A failed batch took back its request for read-only

**Showed.** After `SET default_transaction_read_only = on; SET LOCAL default_transaction_read_only = off`, which is refused, a `DELETE` committed.

**Cause.** Of the requests in a [failed batch](a-write-followed-a-refused-begin.md) the last counted, even if it never ran.

**Fix.** If a failed batch has any request for read-only, the session is read-only.

**Tests.** `test_no_write_follows_a_refused_request_to_only_read`.

**Found by** the tester of the latest fixes.
