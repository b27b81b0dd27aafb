# A lone coordinator forgot its drain

**Showed.** After one copy of the job log had refused writes for some seconds, a drained cluster took jobs.

**Cause.** [The fix to `undrain`](a-drain-came-back.md) compared claims. One that was written, but whose term never began, passed for
another coordinator's.

**Fix.** It compares the holders' addresses. So a takeover that needs two tries brings an ended drain back, as every takeover did
before (`test_an_ended_drain_does_not_come_back_after_a_takeover_that_took_two_tries`, expected to fail).

**Tests.** `test_a_lone_coordinator_keeps_its_drain_through_an_outage_of_its_state`.

**Found by** independent testing of the fixes to recovery, at c938edd0.
