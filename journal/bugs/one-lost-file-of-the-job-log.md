# One lost file of the job log undid a cancel, a result or a takeover

**Showed** in four ways. Without its newest file the log looked whole, and a cancelled job committed. Without a successor's claim, a
paused coordinator woke and went on. A damaged snapshot forgot a job that had succeeded. A file that gave EIO stopped every coordinator.

**Cause.** Each decision was in one file, and only a missing file or a bad checksum counted as damage.

**Fix.** Every entry and every part of a snapshot is stored twice, in `log-copy/` and `snapshots-copy/`, before anybody hears of it.
The copies are written one after the other, since two racing coordinators could otherwise win one each. A file that stays unreadable
while its neighbour can be read counts as damaged. A coordinator that was away for 6 s also lists the log before it believes its write.

**Cost.** Twice the requests to `--state`, and twice the wait for each write of the log, of which a small query has several.

**Tests.** The last tests on the job log in `tests/test_once.py`, and `tests/test_set_aside.py`.
