# Bugs

Each page is one cause: how it showed, why, the fix, what that cost, and the tests. [What the fixes cost](../what-the-fixes-cost.md)
in all has a page of its own. The bugs that are still open are among [the known issues](../../README.md#known-issues).

- [A check for NULLs found none in a column that was declared NOT NULL](not-null-was-trusted.md)
- [A client could print the rows of two runs of one query](rows-of-two-runs-were-mixed.md)
- [A condition that may fail came after its join, which then paired all rows](conditions-that-came-after-their-join.md)
- [A coordinator acted on a `--state` that it could tell was old](a-coordinator-acted-on-an-old-state.md)
- [A coordinator deleted a user's files under `--state`](state-folder-lost-users-files.md)
- [A coordinator that reached its store but no worker kept a sound standby waiting](a-coordinator-without-workers-kept-the-log.md)
- [A COPY changed values, or left a table that others misread](writes-changed-values.md)
- [A correlated subquery gave one result to outer rows that only looked alike](outer-rows-that-looked-alike.md)
- [A Delta table in a bucket could not be used if its name had a space](a-hint-was-sought-in-another-folder.md)
- [A download from a slow store was begun again and again](a-slow-download-began-again.md)
- [A few seconds of a store's errors failed a job for good](the-coordinator-gave-up-on-an-outage.md)
- [A flipped bit in a Parquet file changed the answer, although the file had checksums](parquet-damage-went-unnoticed.md)
- [A folder's listing left out what it could not look at, and a pipe was an empty file](short-listings.md)
- [A forged checkpoint or size in a Delta log could end the coordinator](forged-checkpoint-ended-the-coordinator.md)
- [A forged or huge commit in a Delta log could end each coordinator in turn](forged-commit-ended-the-coordinator.md)
- [A free name was taken for a commit](a-free-name-was-taken-for-a-commit.md)
- [A job could stay `committing` or `unknown` for ever](commits-that-hung-or-starved.md)
- [A job hung if one task wrote very many files](a-report-that-was-too-large-to-send.md)
- [A job that read its table by another path overwrote others' commits](second-mount-hid-a-conflict.md)
- [A location stood for too few files, too many, or the wrong ones](locations-named-other-files.md)
- [A name was read from the wrong table, or from the outer row](names-bound-to-the-wrong-table.md)
- [A new certificate locked the workers out](a-new-certificate-locked-workers-out.md)
- [A parameter's value could change the script round it](parameters-that-change-the-script.md)
- [A query's rows filled --state, and its tasks never ended](rows-that-filled-the-state.md)
- [A secret given to SET was shown to other users](a-secret-given-to-set.md)
- [A subquery's column hid an outer table of the same name](a-column-hid-an-outer-table.md)
- [A subquery's order was dropped under an aggregate](a-subquerys-order-was-dropped.md)
- [A table's name or its log led out of the allowed prefixes](ways-out-of-the-prefixes.md)
- [A task could be held up for ever by a worker that no rule called sick](a-task-was-held-up-for-ever.md)
- [A window frame was measured along another call's order](windows-that-shared-an-order.md)
- [A worker failed every task once its empty folder had been cleaned away](a-cleaner-broke-idle-workers.md)
- [A worker of an older build was refused without a reason](a-hello-that-cannot-be-read.md)
- [A worker whose disk hung was called slow, or readmitted, or not noticed](a-hung-disk-was-called-slow.md)
- [A worker without the output's mount wrote to its own disk, and failed the job](a-worker-wrote-the-table-to-its-own-disk.md)
- [An id could commit twice, since only the job log knew of its commit](once-rested-on-the-job-log.md)
- [An id that had committed could still exit with 1](exit-1-for-an-id-that-had-committed.md)
- [An input that was rewritten with the same size and time was read as the pinned one](rewritten-input-went-unnoticed.md)
- [Casts that the script did not write lost a part of the value](implied-casts-lost-values.md)
- [Checkpoints dropped tombstones early, and large ones were never written](checkpoints-dropped-tombstones.md)
- [Clauses were parsed and then ignored](clauses-that-were-ignored.md)
- [Cleanup deleted every file that it could not prove to be needed](cleanup-deleted-needed-files.md)
- [Connections without a token stopped the coordinator](strangers-stopped-the-coordinator.md)
- [Counting a task's failures by distinct workers failed sound jobs, and kept doomed ones going](counting-workers-by-name-was-not-enough.md)
- [CSV and JSON output changed values](values-changed-in-print.md)
- [CSV files gave swapped columns, made-up rows and numbers as text](csv-was-misread.md)
- [Damaged rows in `--state` were given as a query's answer](stored-rows-without-a-checksum.md)
- [Delta tables were misread where Spark spells things in other ways](sparks-spellings-were-misread.md)
- [Different expressions shared a name, and so a value](expressions-that-shared-a-name.md)
- [DISTINCT was ignored by some aggregates where a key is kept whole](distinct-that-was-ignored.md)
- [Exit codes and advice invited a second run of a job that had committed](exit-codes-that-invite-a-second-run.md)
- [Full disks kept a job waiting for ever, or failed the wrong one](full-disks-held-or-failed-the-wrong-job.md)
- [Functions of texts, lists and numbers gave wrong values in corners](functions-gave-wrong-values-in-corners.md)
- [Functions of times lost hours and years, and took numbers for times](functions-of-times-lost-hours-and-years.md)
- [Most workers were excluded when all were short of CPU](overload-excluded-most-workers.md)
- [Nested NOT IN and a median with a subquery could not be planned](subqueries-that-could-not-be-planned.md)
- [Of two columns with one name, an outer query read the second](the-second-namesake-took-the-name.md)
- [One broken worker got every retry, and failed a valid job](a-broken-worker-got-every-retry.md)
- [One lost file of the job log undid a cancel, a result or a takeover](one-lost-file-of-the-job-log.md)
- [One passing error of a folder failed a job](folder-errors-were-final.md)
- [One user's EXPLAINs held up everybody's drivers](explains-that-held-up-drivers.md)
- [One value was computed twice, and came out differently](values-computed-twice.md)
- [Our fixes for NaN and nested NULLs missed comparisons that later passes made](comparisons-that-later-passes-made.md)
- [Partition columns were NULL because of one other file](partition-values-were-lost.md)
- [`replace_where` and constraints were planned by a bare DataFusion](conditions-bypassed-our-sql.md)
- [Rows that the query had excluded failed the job](excluded-rows-failed-jobs.md)
- [Scripts filled the coordinator with tasks and plans](work-that-the-coordinator-had-to-hold.md)
- [Six steps of CASE were too large to plan](filters-that-grew.md)
- [Some window frames remembered rows that had left them](frames-that-subtract.md)
- [Sound readers were called partitioned, one after another, when several sources were cut off](sound-readers-were-blamed-for-a-cut-rack.md)
- [`substr` with a negative start gave the whole text](substr-ignored-a-negative-start.md)
- [The machine's other users could use a cluster, and read its state](other-users-of-the-machine.md)
- [The name of a new folder was not always synced](folders-whose-names-were-not-synced.md)
- [The offset of a RANGE frame was bent to its key's type](range-offsets-that-were-changed.md)
- [The optimizer's rewrites changed answers](unsound-rewrites.md)
- [The scheduler's panics failed a job that had done nothing](a-panic-failed-a-bystander.md)
- [Two tables of one name were taken for one](tables-that-shared-a-name.md)
- [Two workers with one address evicted each other for ever](two-workers-evicted-each-other.md)
- [What a sample missed was dropped, rounded or reinterpreted](inferred-tables-bent-values.md)
