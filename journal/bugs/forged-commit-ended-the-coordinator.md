# A forged or huge commit in a Delta log could end each coordinator in turn

**Showed** with a commit of 8 MB, in a table that a job wrote, which took the coordinator 700 MB. The job was in the log, so each
successor read that commit too. A table's schema, which is JSON within a text, grew in the same way.

**Cause.** Only a log's stored bytes were counted. The coordinator parsed each commit of another writer into a tree, kept it whole, and
read up to 32 at once with a limit for each. The library takes a thousand actions apart at a time, whichever fields it wants.

**Fix.** A file of over 1 MiB is first parsed in a child process, as checkpoints are: by batches, by single actions, and with its schema.
That process keeps nothing, so an honest commit of any size needs little. A limit on the whole parsed commit could not have told it
from a forged one. The coordinator then reads one action at a time, keeps only what a later commit must know
(`delta/commit_file.rs`), and counts that against one limit for all the commits that it follows. A checkpoint's schema is tried too.

**Cost.** Each new commit of over 1 MiB is parsed twice more, in a new process. A job that read its table fails if others have
added about half a million files to it meanwhile. The bound is loose: a log that is just within every limit costs the coordinator
two or three gigabytes, which [only one job at a time](logs-that-added-up.md) may take. A planner process still reads a forged commit, up to its own limit.
Since then, the coordinator refuses any one file of over 256 MiB before it downloads it. One commit of 1,000 MB took it 1.09 GB, and is now refused at 58 MB. The limit of the
whole log is unchanged, so four commits of 250 MB still take 1.14 GB. The worst case was not measured again.

**Tests.** `test_a_forged_commit_kills_no_coordinator` and the two after it in `tests/sharing/test_containment.py`, and
`test_a_forged_commit_costs_the_coordinator_little_more_than_its_size` in `tests/output/test_delta_output.py`.

**Found by** reviewing and testing the engine after 63ed452.
