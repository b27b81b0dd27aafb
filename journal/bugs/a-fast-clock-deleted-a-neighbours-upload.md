# A fast clock deleted a neighbour's upload

**Showed** when one of two clusters on a warehouse was 8 days ahead.

**Cause.** The age of another cluster's uploads, and of its overflow, came from this machine's clock alone.

**Fix.** They must be old by the store's clock too.

**Cost.** Three requests, only when a folder seems old.

**Tests.** `test_a_neighbours_fast_clock_does_not_delete_a_live_upload`.

**Found by** independent testing of operating, at 31fb1c37.
