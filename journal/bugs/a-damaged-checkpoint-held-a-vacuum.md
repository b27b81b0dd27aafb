# A damaged checkpoint that nobody needed held a `VACUUM` for ever

**Showed.** With one flipped bit in a superseded checkpoint, a forced `VACUUM` committed and stayed `unknown`. The deleted values stayed in the sound checkpoint too. [The seal](a-damaged-checkpoint-gave-other-rows.md) caused that.

**Cause.** Erasing passes over a damaged file. But the log's cache can refuse one only with a store's error, which is waited out.

**Fix.** Erasing, and the search for unused sidecars, take the refusal out of the store's error.

We first did so for every error of a log, and took that back. A damaged commit would then have counted as cleaned away wherever a job looks for its own.

**What is left.** The damaged file keeps its values, since a rewrite would give its damage a sound seal. Cleaning a log in a bucket reads checkpoints through the library, and was not changed or tried.

**Tests.** `test_a_vacuum_ends_although_a_superseded_checkpoint_is_damaged`.

**Found by** the tester of that fix.
