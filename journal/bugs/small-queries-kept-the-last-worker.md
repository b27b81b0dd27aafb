# Small queries kept the last worker for themselves

**Showed.** In the simulator, a job stood still for as long as a query came every 100 ms, once seven workers of eight were lost or out of use.

**Cause.** A slot that was guaranteed to small jobs stayed so while they kept it busy, however far the cluster shrank.

**Fix.** At each tick, the reserved slots beyond an eighth lose their guarantee, and are then shared like any other.

**Cost.** None known.

**Tests.** The simulator's `small_queries_do_not_keep_the_last_worker_for_themselves`.

**Found by** the simulator.
