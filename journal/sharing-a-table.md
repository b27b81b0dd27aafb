# Sharing a table: what a commit checks, and when

Reweave could only replace whole tables, and outside tests showed that even this harmed other people's work. A commit
redefined the table, erased a commit that the job had not seen, and deleted a nested table's files. A job could also
succeed after a `VACUUM` had deleted its files, or wait for ever because a check came after its intent. These have one
cause: the commit assumed that nobody else touched the table. Nothing here was decided by timing.

**One intent for each version, or one for the job.** A job could log a single intent, "the first free version from N
on", and every coordinator would walk the table's log to the same verdict. That saves a write of the job log for each
lost race. But the verdict would have to be the same on every build, and under every failure to read the log. We kept one
intent for each version: all checks come before it, and a job may fail after it only once that version is another's.

**Following commits, not reloading.** After a lost race the draft reads only the new commits and applies them to the
files that it holds. It needs them anyway, since only a commit says `dataChange: false`, which is how a compaction
differs from a rewrite. It also leaves a busy writer only one read and one write of the job log in which to win again.

**Why not the library's conflict checker.** It is tied to its own retry loop, which moves a commit to a later version
without our intent, and its predicates need its DataFusion feature. Our rule is shorter. A job that did not read the table
never conflicts. One that did conflicts with any change of rows in a partition that it read or replaces. "Or replaces" is
stricter than serializability needs, but a user who reads one day and overwrites the table does not expect to erase a
commit. Reads are tracked by partition and not by file, because a new file in a partition that was read is a change too.

**Files that vanish after the intent.** If a coordinator is away for long, a `VACUUM` can delete the job's files after the
check. Committing would break the table, and failing could be a lie, since a paused coordinator may still commit. So the
successor takes version N itself with a commit that changes no row. Whichever commit wins, all coordinators see it.

**Proving that a file is ours.** A file at `t/day=2/` may be a partition of `t` or the root of another table. Deleting only
files that the log has removed is a proof, but needs every old commit and never finds what dead attempts left. So a file's
name holds a hash of its table's location, and folders with a log of their own are skipped as well. The price: files of a
table that was moved, or that an older Reweave wrote, are left to `VACUUM`.

**Casts are judged by value.** A rule by type would refuse `count(*)` for an `INT` column, which every user would meet. We
cast, cast back and compare, and only when the types differ.

**Constraints** are Spark's SQL, where `/` never truncates and `"a"` is a text. Enforcing them in another dialect could
admit a bad row, so we enforce a subset that means the same in both, and refuse the rest by name.
