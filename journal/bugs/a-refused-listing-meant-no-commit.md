# A committed id gave 1 while a gateway answered 404, 405, 407 or 409

**Cause.** Denials were a list of statuses, and any other refusal of a listing counted as an empty log.

**Fix.** The list is now of the answers that say that there is no such place. Any other refusal leaves the id unknown. An export without a verdict
also lists its site, since a gateway's 404 for one file looks like the store's.

**Cost.** One more listing as an export with an id starts.

**Test.** `test_a_committed_id_is_not_called_failed_while_its_log_cannot_be_listed`.

**Found by** independent testing of the known bugs, at 31fb1c37.
