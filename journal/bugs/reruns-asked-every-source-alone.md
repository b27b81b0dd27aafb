# Each rerun asked every source by itself

**Showed.** On 300 machines, a join was redone after a wave at a third of its first pace, with half of the workers idle. On one machine, 207 reruns made 2,333 requests, where 1,000 first runs had made 430.

**Cause.** Only a task that had never been launched could have a home. So each rerun read its own small part of every output, and its slot idled meanwhile.

**Fix.** Many reruns of one stage are [shared out among homes](../redoing-a-wide-stage.md).

**Tests.** `test_the_reruns_of_a_join_share_their_requests_as_its_first_runs_did`, and the simulator's `a_wave_costs_little_more_than_the_work_that_it_took_and_a_calm_night_copies_little`.

**Found by** [a run on 300 machines](../hard-nights.md). The tester of waves found the cause.
