# One lost file of the job log undid a cancel, a result or a takeover

**Showed** in four ways. Without its newest file the log looked whole, and a cancelled job committed. Without a successor's claim, a
paused coordinator woke and went on. A damaged snapshot forgot a job that had succeeded. A file that gave EIO stopped every coordinator.

**Cause.** Each decision was in one file, and only a missing file or a bad checksum counted as damage.

**Fix.** Every entry and every part of a snapshot is stored twice, in `log-copy/` and `snapshots-copy/`, before anybody hears of it.
The copies are written one after the other, since two racing coordinators could otherwise win one each. A file that stays unreadable
while its neighbour can be read counts as damaged. A coordinator that was away for 6 s also lists the log before it believes its write.

**Cost.** Twice the requests to `--state`, and twice the wait for each write of the log, of which a small query has several.

**Tests.** The last tests on the job log in `tests/commit/test_once.py`, and `tests/recovery/test_set_aside.py`.

**With both copies lost**, a cancelled job was still forgotten if the entry was its first, since only that named it, and the history got it up to 10 s
later. Its id then ran anew. Now a failure or a cancel is logged with the job's name, in the new record `Ending`, and goes into the history before clients hear of
it, unless that takes over 3 s. The history had one copy of such an end, and now has a second in `jobs-copy/`. Each such job costs four more requests to `--state`
(`test_a_cancelled_id_stays_cancelled_although_both_copies_of_its_first_record_are_lost` and
`test_a_cancelled_id_stays_cancelled_although_its_record_in_the_history_is_lost`).

At first that copy was passed over if reading `jobs/` gave an error. Now the error counts only if the copy has no answer either
(`test_a_cancelled_id_is_told_by_its_copy_while_its_record_cannot_be_read`).

**What is left.** If every one of those files is lost, or was never written for lack of room, the id runs anew
(`test_a_cancelled_id_stays_cancelled_although_every_file_that_names_it_is_lost`, which is expected to fail). The cluster then holds just what it would if the id had never been
sent, and such an id must run. More copies would only change how many files have to be lost. The table cannot keep the record in their place: a job may be cancelled before its
table is known, or fail because it may not write there, and a failed id is free on every other cluster, from which one that has lost its whole `--state` does not differ. So no fix is
possible. The cancelled job itself never commits, since its marker is gone. It takes a new submission.

**Found by** the outside check, as to both copies, and the testing of the core, as to the history. The testing of the fixes to commits found the unread copy.
The first case came from the outside review of 63ed452.
