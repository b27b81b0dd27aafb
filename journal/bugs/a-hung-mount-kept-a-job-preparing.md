# A mount that hung kept a job `preparing`, and its client with it

**Showed** with a `COPY` that had a `--job-id`. It gave no reason, and no 75 after 90 s, as it does when a bucket is down.

**Cause.** The table is first asked about the id. Only a store's errors counted as an outage there, and a mount that hangs gives none.

**Fix.** While the table is asked, its folder is looked at every 3 s. If that takes 3 s more, the job says that it waits for the folder, which counts as an outage.
A `COPY` without an id asks nothing, and waited without a word when it first opened its table. The folder is now watched then too.
So is each input while it is listed, or its log is read.

**Cost.** A lock and a copy of the path for each name that is listed.

**Later.** A job without an id only said why it waited, and kept its client, as did one whose input hung. It now fails after about 90 s, as it does if a store is down
(`test_a_copy_without_an_id_lets_its_client_go_while_its_mount_hangs`). That ends jobs which used to outlast a long hang. Exit 75 was not chosen: the job would commit later, and
so twice if its client ran it again without the id.

At first only the location as written was watched. Now each step of a folder's listing, and each resolving of links, is noted until it returns, and the oldest is named
after 3 s. That covers a mount below the input, and a prefix that a path is compared with. No reason is given if a mount begins to hang after its input was listed, or if
a `..` leads out of it. Noting that call too did not help, since it holds up the thread that reports to the coordinator.
A prefix that a file's real path begins with is resolved first. Any other may be a link to the path, so a refusal used to wait for all. Now one that hangs for 3 s is
waited for only if it last led there, and the refusal names it (`test_an_allowed_prefix_that_hangs_does_not_hold_a_job_that_is_to_be_refused`).

**Tests.** `test_a_mount_that_hangs_while_a_table_is_asked_about_an_id_counts_as_an_outage`, `test_a_copy_without_an_id_says_that_its_mount_hangs`,
`test_a_job_says_that_the_mount_of_its_input_hangs` and the three tests after it in `tests/recovery/test_bad_workers.py`.

**Found by** the testing of operations.
