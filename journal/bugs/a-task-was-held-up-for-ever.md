# A task could be held up for ever by a worker that no rule called sick

**Showed.** Jobs never ended when a mount hung on two workers, or on one while an input of the task was lost. A job of 3 s still
waited after 500 while a worker stalled for 12 to 23 s at a time, with a breath between.

**Cause.** Only a diagnosis could free a task, and these faults fell between the diagnoses. A task got at most one speculative
attempt, and none once an input was lost. Every answer began the 25 s of a stall anew. Nobody was charged while most workers
were behind.

**Fix.** `holdups.rs` adds up the time in which each attempt makes no progress: its worker is quiet, its slot is stalled, it only
waits for a store, or its fetches fail. At 30 s the attempt is no longer counted on, so `need` redoes lost input and queues the
task for a worker that has not had it. The oldest attempt always goes on. A worker's stalls are added up too, and make it `stuck`
however many others are behind, unless all are silent. At first an attempt that was short of CPU counted as held up. The simulator
showed input being redone for tasks that were making progress, so that is left to the rules for slow workers.

**Cost.** Heartbeats list the idle attempts. When a store is slow for everybody, a task may have three attempts where it had two,
in slots that its job has no other use for. Two stalls of 15 s within a minute now cause reruns.

**Tests.** The hung mounts and the stalls in `tests/recovery/test_bad_workers.py`, `scenarios/bad-workers.txt`, and the simulator's
`three_thousand_seeds_with_broken_workers_keep_the_promises`, in which up to all workers but one stay broken.

**Two more hangs.** The later attempts took turns, and each lived for 60 s. So if the first hung for good, a task that needed longer
from a slow store never ended. Now the second is kept twice as long each time, and the third moves on as before. And an attempt that was
queued behind a hung one counted as merely waiting, so two hung workers held each other's retries for as long as other jobs left no
slot free. That wait now counts as being held up, at the cost of input that is fetched again. Both have transcripts in `bad-workers.txt`.

**Found by** the outside review of 63ed452, which gave the first cases.
