# A lone coordinator forgot its drain

**Showed.** After one copy of the job log had refused writes for some seconds, a drained cluster took jobs.

**Cause.** [The fix to `undrain`](a-drain-came-back.md) compared claims. One that was written, but whose term never began, passed for
another coordinator's.

**Fix.** It compares the holders' addresses. That made a takeover of two tries bring an ended drain back, since the second try found its own claim. So the
drain now ends before the claim is written.

**Tests.** `test_a_lone_coordinator_keeps_its_drain_through_an_outage_of_its_state` and `test_an_ended_drain_does_not_come_back_after_a_takeover_that_took_two_tries`.

**Found by** independent testing of the fixes to recovery, at c938edd0.
