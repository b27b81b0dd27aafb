# The version did not change with all the code that workers run

**Showed** only by reading: seven commits changed `storage` or `child` and left the version as it was, so workers of both builds could have joined one cluster.

**Cause and fix.** The fingerprint's list of crates lacked those two, and now has them. That costs nothing.

**Test.** `test_the_version_covers_every_crate_that_a_worker_uses`.

**Found by** the testing of operations.
