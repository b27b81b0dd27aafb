# A broken worker failed a long task that was getting on elsewhere

**Showed.** Of two workers, one lacked the mount. A long task on the other waited 30 s for its store, and then went on. Five minutes later
the job failed, on the refusals of its speculative attempts. So it did if the first attempt's worker was draining.

**Cause.** An attempt that had been held up once counted as hung for good. Its failing backups could then end the job, and its worker
was neither waited for nor given a turn as the fallback worker. An attempt also counted only on a worker that took new work.

**Fix.** The scheduler notes when each attempt last computed. It is getting on if that was in the last 30 s, and its worker is within reach.

**Cost.** A job that must fail waits for an attempt that still creeps.

**Tests.** The last two transcripts of `scenarios/bad-workers.txt`.

**Found by** reviewing and testing the engine after 63ed452.
