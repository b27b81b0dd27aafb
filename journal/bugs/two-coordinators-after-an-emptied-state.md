# Two coordinators stayed active after `--state` was emptied

**Showed.** The folder was moved away under a coordinator and its standby. Both were then active for good, and jobs that reached the one without workers waited for ever.
A coordinator that started before its volume was mounted did the same.

**Cause.** The standby began a new log at entry 0. The holder made the folder again, and wrote on far ahead, so neither met the other's entries.

**Fix.** While a holder hears no worker, it lists the log every fourth entry, and stands by if another is ahead. To wait before claiming an empty log would
slow each first start, and miss a holder that is paused.

**Showed again** when the one behind had the workers: the one ahead was frozen meanwhile, or a new worker joined the new log at once. The one behind
then never looked, and the one ahead found nothing when it did. Independent testing of the core found that at 27b68234.

**Second fix.** A holder without live jobs looks too. No write waits for that listing, so a slow one costs nothing.

**Limit.** Both stay active until the one behind has no live job. To give way sooner would drop jobs that it has accepted, since the log ahead does not
have them. Nor can the one ahead give way when it finds its entries gone: it does so too when its mount is away for a moment. Neither was built.
The tables still decide each id once.

**Cost.** Two listings every 6 s on a cluster without workers or without jobs.

**Tests.** `test_one_coordinator_is_active_after_the_state_was_emptied_under_both` and `test_a_coordinator_whose_state_is_mounted_late_stands_by`.
`test_one_coordinator_is_left_active_though_the_one_behind_has_the_workers`, and for the limit `..._has_a_live_job`.

**Found by** independent testing of the core under faults, at 5706267c.
