# Erasing values from a log

**The problem.** A log has each data file's least and greatest values, so [a deleted row could still be read there](bugs/erased-rows-stayed-in-the-log.md).

| Option | Against |
|---|---|
| Delete old commits, as Spark does | Built and undone: it failed live queries and edits, and freed names for late commits. Buckets [now have it](#cleaning-a-buckets-log-the-second-time) |
| Write no bounds for small files, or cut texts short | A large file's least value is still somebody's. Numbers cannot be cut. Old logs stay as they are |
| Keep bounds only in checkpoints | No file of the last 31 versions could be skipped, and old checkpoints would have to go |
| **Rewrite commits and checkpoints without the bounds of deleted files** | It cannot be done in a bucket |

The last frees no name and drops no action, so no reader or writer has to know of it. What they could notice is kept:

| What | Who relies on it | So |
|---|---|---|
| A file's time | Reads by time, in Spark and `deltalake`. Our `VACUUM`, for what is recent | The new file gets the old time |
| Its size | Whoever has listed a checkpoint, and then seeks its footer | JSON is padded with spaces, and Parquet before its footer |
| A checkpoint's schema | Spark, whose `INT96` times Arrow cannot write | The columns are copied one by one, most of them as bytes |
| Hadoop's `.crc` beside it | Spark, in a folder | That is deleted first |
| Its ETag | A commit to a table with its own log retention | It changes. That commit then compares the files that it has read |

At first a `VACUUM` read only what follows the first commit that still had such a bound, since a table with 100,000 versions has 3,000 checkpoints. But it must
[leave the checkpoint that readers are using](bugs/a-vacuum-failed-a-reader-of-the-newest-version.md), and [files for which the disk has no room](bugs/a-vacuum-had-no-room-to-amend-the-log.md). So now each reads the whole log, and finishes what earlier ones have left.

**Why not in a bucket.** An object that is written again has the time of that write. Other programs take a version's time from its object, and expect those in order. With one old commit
dated today, they read a wrong version, and say nothing. In a trial with seven daily versions, of which number 3 was touched, `deltalake` 1.8 gave version 2 for the times of 4 and 5. A wrong answer after each everyday `VACUUM` is worse than the bug.

**What stays.** Partition values, which are part of a file's name, and the text of a `replace_where`. Another program that opens a checkpoint several times may fail if that is replaced in between, which without `FORCE` takes a read of an older version.

## Cleaning a bucket's log, the second time

[The first try](bugs/erased-rows-stayed-in-the-log.md) left three conditions. This one is only for buckets, since a folder's log is rewritten, and loses no history. Nothing was timed.

**A freed name cannot be kept from a late write.** A put on condition of absence succeeds once the name is free, however old the request. So the choice was what to do about that.

| Option | Against |
|---|---|
| Put a stub in each commit's place, which frees no name | The stubs have today's time, and so give other programs wrong versions, as above |
| Keep version 0, the only one that can be read without a checkpoint | It has the bounds of a table's first rows, and a late version 1 could then be read |
| A file beside the log that names its first version | It outlasts a restored backup or a table that is made anew, and would then have sound commits deleted |
| **The `VACUUM`'s commit names the first version, in a `txn` action. Nobody here reads an earlier one** | The write still lands, if it was on its way for the whole retention. Other programs may list it until the next `VACUUM` |

| Condition | How it is met |
|---|---|
| No replay fails for a commit that goes | A load in a bucket fetches all its commits at once, and begins again if one is missing or is not the one that was listed. Other programs get an hour, unless the `VACUUM` is forced |
| The versions that live jobs have read stay | A `VACUUM` spares them. It frees no name at all while another job of its cluster commits or aborts on that table. A job elsewhere compares files, as it does beside Spark's cleaning |
| A late version 0 cannot be read | It is before the log's start |

**A wrong guess that was already in the code.** A writer follows the commits after the version that it has read, and checked that this version was still there only if the table had a retention of its own.
One that was paused for a month could follow a late write in place of its own id's commit or abort, and commit on top. Now every writer that has followed any commit makes that check, which costs one request under contention.

**The order matters**, since that check expects the oldest commit to go first. So versions are deleted one at a time, each after a look at the checkpoint, in case the table was restored meanwhile. That is two requests for each version.

The model of the commit was not extended.

**What independent testing found.** No confirmed row was lost, and no id committed twice. In 100 s, with a retention of 0 and writes to the log held for up to 3 s, two clusters
ran 162 appends and 58 queries beside 11 forced `VACUUM`s of a third, and none failed. An append, a `DELETE` and an abort whose writes landed in freed names were each written again. Four faults were mended:

| Fault | Cause |
|---|---|
| A retention that was raised after a first `VACUUM`, or a cleaning that was switched off, saved no commit | The deletion went by the recorded start alone |
| A start beyond the newest version expired every version, and had fresh commits deleted | It was trusted, though it may come from another log |
| The history listed a late write, and so its job twice | It went by the listing. It now begins at the start, as do reads by time |
| One old commit of over 256 MiB failed every `VACUUM`, also behind a checkpoint | Its refusal passed for the store's, and not for damage. And the search for a start downloaded commits without that bound |
