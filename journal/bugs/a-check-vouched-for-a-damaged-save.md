# A check vouched for a damaged save

**Showed.** In an audit on small disks, some saved outputs were damaged. Then no task of any job started for the 210 s until the campaign gave up, on five sound workers.
The job log showed one task that was launched 61 times, and withdrawn about 25 ms after each launch.

**Cause.** A reader that cannot get a saved output is believed only if no other worker can read it. But those witnesses checked the index and the chain of the blocks' headers, and not the
blocks' checksums. So after a flipped bit in a block, each reader was refuted, lost its tasks and was made to rest, until all workers rested for 32 s at a time.
The way out, for a task that has waited for 30 s since its last setback, never opened: with five workers, one always woke sooner.

**A wrong guess.** The check seemed to read all of the output, and so we first looked for a stale location. The readers' logs had no word of damage, which showed that they failed at a later step than the check takes.

**Mended.** The check verifies each block. And a task that every worker has had in vain has its input redone, whatever the witnesses say. So another such difference would cost one round of the workers, and not the cluster.

**Why no test saw it.** The tests of damage ended on one new worker, which has no witness. In the simulator, a check and a read ask the same flag.

**Tests.** `test_a_damaged_saved_output_is_redone_although_other_workers_check_it_first`, and the scenario "Workers that vouch for a saved output and cannot read it do not pass its reader round for ever".

**Found by** [the audit](../what-the-audits-found.md#the-check-of-534fd858), within two hours of the change that brought it. No release had it.
