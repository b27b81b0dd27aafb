# A speculative attempt waited behind the readers that needed it

**Showed.** With four of five workers sick, a job of a few seconds took 72 s. A lost output was redone on a worker that could not reach
the store. That worker was called `slow` a second later, but no speculative attempt came, although the sound worker ran nothing of the job for 22 s.

**Cause.** A speculative attempt is queued behind all ordinary tasks. One that lacks an input leaves the queue when its turn comes, unless it has a
home: then it stays until its home has room. So the readers of the slow rerun hid its speculative attempt, until the rerun had ended or had been held up for 30 s.

**Fix.** When the job's first task lacks an input, and none of its ordinary tasks can be launched, a free slot goes to its first speculative attempt.

**Still open.** The waits for several sick workers add up. And a sound worker that has trouble with every peer looks like one that is cut off, so
it [may be called `partitioned`](sound-workers-were-blamed-on-weak-evidence.md). Guarantee 5 allows both.

**Cost.** None known.

**Tests.** `a_slow_rerun_gets_a_speculative_attempt_while_its_readers_are_queued_at_their_homes`.

**Found by** reviewing and testing the engine after 63ed452.
