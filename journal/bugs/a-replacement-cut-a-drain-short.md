# A replacement with the same name cut a drain short

**Showed.** A worker got SIGTERM, and its replacement was started at once under its name. Its running task was done again, and the old
process stayed for two minutes.

**Cause.** Only a `ready` worker kept its name from a newcomer.

**Fix.** A draining worker keeps it too, while another worker is ready to take its outputs.

**Cost.** The replacement joins only when the drain is over, after 120 s at most.

**Tests.** `test_a_draining_worker_hands_over_although_its_replacement_has_its_name`.

**Found by** reviewing and testing the engine after 63ed452.
