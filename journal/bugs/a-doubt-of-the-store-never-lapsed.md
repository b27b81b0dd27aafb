# A doubt of the store never lapsed

**Showed.** In a transcript, a worker failed to prefetch a saved output. A minute later, one reader's word was enough to have that output redone.

**Cause.** [A job's doubt](each-missing-save-was-doubted-by-itself.md) was settled when the task that had been moved got its input. If no task was moved, it stayed open
for the rest of the job. We had feared a hang, but an open doubt only makes reports believed.

**Fix.** A doubt that has moved no task lapses after 30 s.

**Cost.** An output that is really lost after that is asked for twice again.

**Tests.** The simulator's `an_old_doubt_of_the_store_does_not_make_one_reader_believed`.

**Found by** reading the code, at 5706267c.
