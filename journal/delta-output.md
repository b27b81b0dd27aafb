# Writing Delta tables: whole files, and our own commit

Nothing here was decided by timing. The reasons are about what can go wrong.

**Who writes the commit.** It must be safe to repeat from a successor, and must move on to a later version only after our
own checks. `deltalake-core` replays the log, checkpoints included, and writes checkpoints. The commit
itself is a few JSON lines that we put by create-if-absent, the same call that the job log uses, with its reading back
after an uncertain write. At first the job's tag was only in `commitInfo`, because every later checkpoint would carry a `txn`
action for ever. That was the wrong way round: an id must outlive the cleaning of the log. Commits and aborts are now
[`txn` actions](one-verdict.md).

**Removes use the log's own spelling.** The library's `remove_action` decodes a path and encodes it again. If the
table's earlier writer escaped other characters (`a%3Ab` for `a:b`), the remove would name no file, and the old rows
would stay beside the new. We copy the raw path, and a test has such a table.

**One request a file.** A multipart upload that a reclaimed worker leaves behind is in no listing, and so cannot be
cleaned up by name. A worker instead holds rows up to a third of its memory, encodes one file at a time, and puts it
whole. The same mechanism serves `PARTITIONED BY`: an open writer for each value would need memory for each, while held
rows need only to be grouped. The price is that a task larger than that share writes several files for each value.
Five million rows in 5,000 partitions, with `--memory 512MiB`, made 5,000 files.

**Timestamps** without a zone stay without one (`timestamp_ntz`), which needs reader version 3. Calling them UTC would
suit older readers, but a comparison would then depend on the reader's time zone. Nanoseconds are cut to microseconds.

**An empty string as a partition value fails the job.** Delta reads it back as NULL, which would be a wrong answer.
