# A crowd of planner processes could fill the coordinator's machine

**Showed** with twenty copies of one script that is too large to plan. Each grew to its own limit at the same time. With the defaults,
one user's 48 jobs could take 24 GiB, where the manifest gave the container 8, and Kubernetes kills a whole container.

**Cause.** Each process had a limit, and their sum had none.

**Fix.** All busy processes but the largest share four times `--planning-memory`, apart from 32 MiB each (`planning/pool.rs`). When that
is spent, the request of lowest priority, of the user who has most, and the youngest, loses its process and starts again once there is room. It does
not fail, since the fault may be another's.

At first the evicted waited in one queue, for room beside all others, so an urgent job could wait for ever behind less urgent ones. Each now waits
by itself, and counts only those of its present priority and above, since the rest will make way.

**Cost.** Scripts that are hard to plan wait for each other, and so do more than three or four jobs of tens of terabytes, unless
`--planning-memory` is raised. The manifest now gives a coordinator 16 GiB, since the largest process alone may take 8.

**Tests.** `test_a_crowd_of_scripts_that_are_hard_to_plan_shares_one_budget` and
`test_an_urgent_script_that_was_evicted_waits_for_no_less_urgent_one` in `tests/sharing/test_containment.py`.

**Found by** reviewing and testing the engine after 63ed452.
