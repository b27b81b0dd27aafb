# The job log went to a bare mount point

**Showed.** The volume of `--state` was unmounted for 3 s. At the coordinator's next restart, every job that had been live then failed for missing records.

**Cause.** A write makes the log's folders if they are missing. Those entries were hidden when the mount came back, which left a gap.

**Still open.** No fix was built. A holder that refused to make the folders would stand by, find an empty `--state`, and begin a new log there, which loses its jobs at once. It cannot
tell a volume that will return from one that is lost, after which it must carry on.

**Tests.** `test_a_job_outlasts_a_short_absence_of_the_states_mount_and_a_later_restart` is expected to fail.

**Found by** independent testing of the core under faults, at 5706267c.
