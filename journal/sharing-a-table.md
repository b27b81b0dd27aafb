# Sharing a table: what a commit checks, and when

Reweave could only replace whole tables, and outside tests showed that even this harmed other people's work. A commit
redefined the table, erased a commit that the job had not seen, and deleted a nested table's files. A job could also
succeed after a `VACUUM` had deleted its files, or wait for ever because a check came after its intent. These have one
cause: the commit assumed that nobody else touched the table. Nothing here was decided by timing.

**One intent for each version, or one for the job.** A job could log a single intent, "the first free version from N
on", and every coordinator would walk the table's log to the same verdict. That saves a write of the job log for each
lost race. But the verdict would have to be the same on every build, and under every failure to read the log. We kept one
intent for each version: all checks come before it, and a job may fail after it only once that version is another's.
That [starved appends](bugs/commits-that-hung-or-starved.md), so there is now one intent for the job, and a verdict that
coordinators could disagree on is written into the table.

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

**Proving that a file is spare.** We once deleted every file of ours that the log did not hold. That
[lost data in many ways](bugs/cleanup-deleted-needed-files.md), so a job now deletes only its own losing attempts.

**Casts are judged by value.** A rule by type would refuse `count(*)` for an `INT` column, which every user would meet. We
cast, cast back and compare, and only when the types differ.

**Constraints** are Spark's SQL, where `/` never truncates and `"a"` is a text. Enforcing them in another dialect could
admit a bad row, so we enforce a subset that means the same in both, and refuse the rest by name.

## The thousandth night

A table of 1,000 commits and 5,000 files, against one of 10 commits, each given five files more. The store is `test-s3`
with 20 ms for each request. The figures are medians of five alternating runs, in milliseconds, on a busy machine. No run
of the last row was more than a tenth above its median. They are the whole of a local `reweave run`, and in brackets the
time from the last task to the commit.

| | Append, 10th | Append, 1,000th | Partitions, 10th | Partitions, 1,000th |
|---|---|---|---|---|
| At e53369f | 518 (136) | 1,227 (253) | 567 (174) | 1,476 (483) |
| Listing the table seldom | 518 (136) | 671 (260) | 520 (172) | 871 (485) |
| And fetching each log file once | 470 (138) | 469 (170) | 517 (146) | 518 (208) |

We expected the replay of the files to be the cost, and an append never replays them. Most of it came after the commit:
two listings of the whole table, for strays and for expired files. The first is now made only if an attempt ended without a
result or was repeated. The second is made by every overwrite, but by a write of some partitions with a chance of 32 in its
version, so its average cost stays level; that one night is about a second slower. The rest was round trips: a checkpoint
was fetched once to be weighed, and then again in pieces for each question that the kernel asked of it.

Replacing partitions still replays every file: on a local disk that commit takes 54 ms against 22. Handing the partitions to
the kernel's scan as a predicate is the next step, if tables of a million files need it.

**A mistake on the way.** To avoid listing the whole log we let the kernel find the newest version. But a folder is listed
in no order, so under a busy writer a listing showed a commit without the one before it, and 1 query in 40 failed. Such a
failure now falls back on a version that has been listed, all of whose predecessors must exist by then.
