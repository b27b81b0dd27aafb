# The waits for several hung mounts added up

**Showed.** With four workers of five cut off from the store, jobs of a second took up to three minutes in the simulator. With one such worker a job took 77 s.

**Causes, and fixes.**

- Nothing was remembered of a hang. The worker whose attempt had just been overtaken was the idlest, so it got the next task or the next speculative
  attempt, which waited 25 or 30 s again. Now it rests for 30 s. For 10 minutes a wait of 5 s for a store is enough on that worker, as it is on an excluded one, and for 30 s in that job.
- A speculative attempt went to any free slot. Now, if the first attempt waits for a store, it avoids workers that hang or have hung, and prefers the one
  that finished a task last. It need not wait for a free slot.
- Two overtakings exclude a worker, but the charge for the first had faded by the second. It no longer fades while the worker rests.

Of 760 simulated clusters with three clients and up to four sick workers of five, 143 kept a job for over 45 s. With this and
[the fix for busy slots](a-stuck-workers-work-waited-for-a-free-slot.md), 3 do, for at most 46 s.

**What failed.** To exclude a worker at the first overtaking would accuse sound ones after an outage of the store. A rest accuses nobody.

**Still open.** Until some attempt finishes, a hung mount looks like a store that is down for all, so a lone task still waits 30 s on each
(`a_lone_task_does_not_wait_for_each_hung_mount_in_turn`). A job that has the cluster to itself may also meet a stall first and cuts afterwards, and wait for both.
With one client, 141 of those 760 clusters keep a job for over 45 s, where 375 did.

We tried giving each further attempt only 5 s, while an earlier one still waits and some worker has not had the task. The lone task then ended within the grace. But an outage or a slow
store, which is far commoner, looks the same, and would have an attempt stopped and begun again every 5 s. It also changed the transcript "The oldest attempt that stays is not one on a vanished worker". We took it back.

The outside check's `most_sick` can exceed its 45 s on a loaded machine without any wait. Its jobs of 1,600 tiny tasks take a minute on the one slot that is left, since
each task costs a write of the job log.

**Cost.** After an outage of the store, a sound worker whose attempt was overtaken gets no work for 30 s. Its slow requests then get speculative attempts sooner.

**Tests.** The simulator's `the_waits_for_several_hung_mounts_do_not_add_up`, and four transcripts near the end of `scenarios/bad-workers.txt`.

**Found by** the outside check, with `most_sick`.
