# Two coordinators stayed active after `--state` was emptied

**Showed.** The folder was moved away under a coordinator and its standby. Both were then active for good, and jobs that reached the one without workers waited for ever.
A coordinator that started before its volume was mounted did the same.

**Cause.** The standby began a new log at entry 0. The holder made the folder again, and wrote on far ahead, so neither met the other's entries.

**Fix.** While a holder hears no worker, it lists the log every fourth entry, and stands by if another is ahead. To wait before claiming an empty log would
slow each first start, and miss a holder that is paused.

**Limit.** If workers join both, both stay active. Each then finishes its jobs, and the tables still decide each id once.

**Cost.** Two listings every 6 s on a cluster without workers.

**Tests.** `test_one_coordinator_is_active_after_the_state_was_emptied_under_both` and `test_a_coordinator_whose_state_is_mounted_late_stands_by`.

**Found by** independent testing of the core under faults, at 5706267c.
