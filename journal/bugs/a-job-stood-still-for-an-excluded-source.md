# A job stood still for an excluded source

**Showed.** Among 300 workers, a job [stood still for 85 s](../the-whole-night.md#what-the-coordinator-printed), until a source's link healed. The source was
excluded, but its outputs were not redone.

**Cause.** That run's is still not known. But the wait had no bound. It counted only under a few diagnoses, less whatever bytes the source moved for anybody. In a
transcript, a source that heard no orders and moved plenty was never bypassed.

**Fix.** An exclusion adds up the time in which the source is overdue for an idle reader, in a job of which no other worker computes anything. That
time does not fade, and needs no diagnosis. After 25 s and the time of redoing, the source is bypassed, from the usual budget.

**What failed.** With the greater of those two times, and not their sum, this rule came before the ones that can say what is wrong. And it had a sound worker's outputs redone
(seed 1178279), which was excluded only for waiting on the sick one that now read from it. That reader's word does not count, and such an exclusion ends by itself.

**Cost.** A source that would have healed a moment later has its outputs redone. The rule has not run on real machines.

**Tests.** The simulator's `a_job_stands_still_for_an_excluded_source_no_longer_than_for_a_stuck_one` and its neighbour.

**Found by** a run of the whole night with delayed links.
