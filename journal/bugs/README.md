# Bugs

Each page is one cause: how it showed, why, the fix, what that cost, and the tests. [What the fixes cost](../what-the-fixes-cost.md)
in all has a page of its own. A page says what was open when it was written, and [the known issues](../../docs/known-issues.md) what is open today.
Markers, the intent and the undo have since given way to [one verdict](../one-verdict.md), and their tests have new names.

- [`FETCH FIRST ? ROWS` was refused](fetch-refused-a-parameter.md)
- [`GROUP BY ALL` had two meanings](group-by-all-had-two-meanings.md)
- [`overwrite_partitions` kept the partition -0.0 beside a new one of 0.0](a-partition-of-negative-zero-stayed.md)
- [`replace_where` and constraints were planned by a bare DataFusion](conditions-bypassed-our-sql.md)
- [An `UPDATE` missed the rows that a `MERGE` had inserted](an-update-missed-a-merges-rows.md)
- [`replace_where` refused a number in quotes](a-number-in-quotes-in-replace-where.md)
- [`reweave sql FILE` ignored SIGTERM and Ctrl-C while it waited for standard input](the-shell-ignored-a-signal-while-it-read.md)
- [`reweave sql` went on to its next file after a signal](a-late-signal-was-forgotten.md)
- [A client ignored SIGTERM while its messages waited for a full pipe](a-full-pipe-held-a-client.md)
- [`substr` with a negative start gave the whole text](substr-ignored-a-negative-start.md)
- [`trim` kept a no-break space](trim-kept-a-no-break-space.md)
- [`trunc` keeps a decimal's places](trunc-kept-a-decimals-places.md)
- [`||` of lists and `regexp_like` passed over a NULL](null-arguments-were-passed-over.md)
- [A `chmod`, a hard link or another mount's inodes failed a job](a-chmod-failed-a-job.md)
- [A `COPY` failed at once while its output's folder was full](a-full-output-folder-failed-jobs.md)
- [A `VACUUM` during the commit left the table unreadable, with exit 0](a-vacuum-broke-a-commit.md)
- [A `VARCHAR(n)` within a list, a map or a struct took texts of any length](a-nested-varchar-took-any-length.md)
- [A backup brought a marker back, and a cancelled job committed](a-backup-brought-a-marker-back.md)
- [A broken worker failed a long task that was getting on elsewhere](a-backup-failed-a-task-that-was-getting-on.md)
- [A bucket's refusal to delete passed for an outage](a-refused-deletion-passed-for-an-outage.md)
- [A cancel denied the commit that a coordinator on a copy of `--state` had made](a-cancel-denied-the-commit-of-a-copy.md)
- [A cancel on a restored `--state` denied a commit, and deleted its files](a-cancel-denied-a-commit-that-the-state-had-forgotten.md)
- [A cancelled task keeps its slot while the worker's disk hangs](a-cancelled-task-on-a-hung-disk.md)
- [A cast saw the rows that a later IN excludes](a-cast-came-before-a-later-in.md)
- [A chain of `WITH` queries or views doubled the plan at each step](a-chain-of-steps-doubled-the-plan.md)
- [A check for NULLs found none in a column that was declared NOT NULL](not-null-was-trusted.md)
- [A client could print the rows of two runs of one query](rows-of-two-runs-were-mixed.md)
- [A client whose folder was deleted wrote in the coordinator's](a-deleted-folder-became-the-coordinators.md)
- [A clock that was behind let a `VACUUM` delete the version that had just been replaced](a-slow-clock-shortened-retention.md)
- [A column was NULL although its value was there, or held another column's](columns-were-matched-wrongly.md)
- [A comment was run as SQL, or hid the lines after it](comments-were-run.md)
- [A commit file without bytes was read as a commit that changes nothing](an-empty-commit-file-was-passed-over.md)
- [A condition on partitions could kill each coordinator in turn](conditions-killed-the-coordinator.md)
- [A condition that may fail came after its join, which then paired all rows](conditions-that-came-after-their-join.md)
- [A constant made a double of an amount](a-constant-made-a-double-of-an-amount.md)
- [A coordinator acted on a `--state` that it could tell was old](a-coordinator-acted-on-an-old-state.md)
- [A coordinator deleted a user's files under `--state`](state-folder-lost-users-files.md)
- [A coordinator that reached its store but no worker kept a sound standby waiting](a-coordinator-without-workers-kept-the-log.md)
- [A coordinator that stopped as it accepted a `COPY` left its marker behind](a-marker-outlived-its-job.md)
- [A coordinator's lack of threads was blamed on the script](a-lack-of-threads-was-blamed-on-the-script.md)
- [A COPY changed values, or left a table that others misread](writes-changed-values.md)
- [A correlated subquery failed for outer rows that did not need it](subqueries-of-excluded-rows.md)
- [A correlated subquery gave one result to outer rows that only looked alike](outer-rows-that-looked-alike.md)
- [A cross join was hidden from the table that links its sides](a-cross-join-was-hidden-from-its-keys.md)
- [A crowd of planner processes could fill the coordinator's machine](planners-that-added-up.md)
- [A Delta file was skipped by a bound whose offset from UTC lacked its seconds](bounds-with-cut-offsets.md)
- [A Delta table in a bucket could not be used if its name had a space](a-hint-was-sought-in-another-folder.md)
- [A decimal could not be cast to a boolean](a-decimal-was-no-boolean.md)
- [A `FLOAT` rounded the amount beside it](a-float-rounded-the-amount-beside-it.md)
- [A half in JSON is rounded away from zero](a-half-in-json.md)
- [A download from a slow store was begun again and again](a-slow-download-began-again.md)
- [A few seconds of a store's errors failed a job for good](the-coordinator-gave-up-on-an-outage.md)
- [A file of a stream's log was read whole, however large](a-streams-log-was-read-whole.md)
- [A file of dates took the zone from a folder's timestamps](dates-took-the-zone-from-timestamps.md)
- [A file with a link to it was read twice if its permissions changed during the listing](a-linked-file-was-read-twice.md)
- [A filter skipped a Parquet file by statistics that had been rounded](rounded-statistics-skipped-rows.md)
- [A flipped bit in a Parquet file changed the answer, although the file had checksums](parquet-damage-went-unnoticed.md)
- [A flipped bit in a Parquet footer's statistics skipped rows that matched](damaged-statistics-cost-rows.md)
- [A folder that was missing from one of several buckets gave a short answer](a-bucket-without-its-folder.md)
- [A folder's listing left out what it could not look at, and a pipe was an empty file](short-listings.md)
- [A forged checkpoint or size in a Delta log could end the coordinator](forged-checkpoint-ended-the-coordinator.md)
- [A forged or huge commit in a Delta log could end each coordinator in turn](forged-commit-ended-the-coordinator.md)
- [A free name was taken for a commit](a-free-name-was-taken-for-a-commit.md)
- [A full join made all its pairs only to drop them](a-full-join-made-pairs-only-to-drop-them.md)
- [A group of broken workers, or one broken worker and one passing error, failed a sound job](a-group-of-broken-workers-failed-a-job.md)
- [A job could stay `committing` or `unknown` for ever](commits-that-hung-or-starved.md)
- [A job failed after 53 s of errors, where a minute is promised](errors-failed-a-job-within-a-minute.md)
- [A job failed at its commit for a cleaned log or a busy half minute](commits-that-gave-up-needlessly.md)
- [A job failed once its planner had been killed four times](killed-planners-failed-a-job.md)
- [A job hung if one task wrote very many files](a-report-that-was-too-large-to-send.md)
- [A job made a commit that no reading could confirm](a-commit-that-could-not-be-read.md)
- [A job of lower priority took every slot from a more urgent one](a-lower-priority-took-every-slot.md)
- [A job that had read the partition of 0 missed another writer's rows in that of -0.0](a-negative-zero-hid-a-conflict.md)
- [A job that read its table by another path overwrote others' commits](second-mount-hid-a-conflict.md)
- [A job that waited for its table kept all others in the queue](a-job-that-waited-for-its-table-kept-its-place.md)
- [A job that was aborted just before a crash did not say why](an-abort-lost-its-cause.md)
- [A job that was set aside left an empty commit, or an empty table](failures-left-empty-commits.md)
- [A job whose table was deleted for good was kept for ever](a-deleted-table-kept-its-job.md)
- [A join that spelled out that NULLs are equal tried every pair](a-null-safe-join-tried-every-pair.md)
- [A key that may fail either failed for excluded rows, or was no key](keys-that-may-fail.md)
- [A late heartbeat cost an excluded worker its outputs](a-late-heartbeat-cost-a-worker-its-outputs.md)
- [A late report of a bad output dropped its sound replacement](a-late-report-dropped-a-sound-output.md)
- [A late write brought a marker back, and a cancelled job committed](a-late-write-brought-a-marker-back.md)
- [A late write let a replaced coordinator commit a job that had failed](a-late-write-let-a-replaced-coordinator-commit.md)
- [A left join made all its pairs only to drop them](a-left-join-made-pairs-only-to-drop-them.md)
- [A link out of the allowed prefixes revealed the name of a file beyond it](a-link-revealed-names.md)
- [A link that changed after its check led out of the allowed prefixes](a-link-that-changed-after-its-check.md)
- [A list of a few distinct values failed for the size of its key](a-short-list-did-not-fit.md)
- [A location stood for too few files, too many, or the wrong ones](locations-named-other-files.md)
- [A long chain of operators ended the shell](the-shell-overflowed-its-stack.md)
- [A long parameter raised a bare `OSError` in Python](a-long-parameter-raised-an-oserror.md)
- [A long query's rows expired before the query did](rows-expired-before-their-query.md)
- [A long record ended every term on a slow `--state`](a-long-record-ended-every-term.md)
- [A macro read the caller's column, or was not called](macros-that-were-passed-over.md)
- [A median of decimals was cut to their scale](a-median-of-decimals-was-cut.md)
- [A mount that hung kept a job `preparing`, and its client with it](a-hung-mount-kept-a-job-preparing.md)
- [A name was read from the wrong table, or from the outer row](names-bound-to-the-wrong-table.md)
- [A new certificate locked the workers out](a-new-certificate-locked-workers-out.md)
- [A new coordinator withdrew a rerun, and then started it anew](a-new-coordinator-withdrew-a-rerun.md)
- [A parameter could still end its quotes in text that is parsed twice](a-value-ended-the-quotes-of-a-condition.md)
- [A parameter's value could change the script round it](parameters-that-change-the-script.md)
- [A Parquet column without values changed the type for all other files](an-empty-column-chose-the-type.md)
- [A Parquet column without values was refused for its type](a-column-of-nulls-was-refused.md)
- [A query's rows filled --state, and its tasks never ended](rows-that-filled-the-state.md)
- [A RANGE frame took a negative offset, which its summaries did not cover](negative-range-offsets.md)
- [A range join computed the ends of rows that its condition excludes](a-range-join-computed-the-ends-of-excluded-rows.md)
- [A range of dates lost its last item](a-range-of-dates-lost-its-last-item.md)
- [A reader that paused stopped the whole client](a-paused-reader-stopped-the-client.md)
- [A recursion that started from no rows ran no round](an-empty-recursion-ran-no-round.md)
- [A replacement with the same name cut a drain short](a-replacement-cut-a-drain-short.md)
- [A result whose rows shared their values killed the coordinator, and pandas could not read it](shared-values-were-multiplied.md)
- [A sampling stage met rows that a LIMIT had left out](a-sample-passed-a-limit.md)
- [A scan skipped a row whose cast gave a negative zero](a-scan-skipped-a-negative-zero.md)
- [A secret given to SET was shown to other users](a-secret-given-to-set.md)
- [A secret under a name that we did not know was stored, and shown to other users](a-secret-under-another-name.md)
- [A series in capitals was unknown](a-series-in-capitals-was-unknown.md)
- [A series of dates dropped the hours of its step](a-series-of-dates-dropped-hours.md)
- [A sort key missed an alias in quotes](a-sort-key-missed-a-quoted-alias.md)
- [Each damaged output in the store cost its reader a round trip](each-damaged-output-cost-a-round-trip.md)
- [A sound source was blamed for a reader that had already proved slow](a-slow-link-was-forgotten.md)
- [A speculative attempt waited behind the readers that needed it](a-backup-waited-behind-its-own-readers.md)
- [A standby that had just taken over barred an upgrade](a-standbys-claim-barred-an-upgrade.md)
- [A stored time of day could not be compared with a constant in a select list](times-of-day-were-not-compared.md)
- [A stuck worker's work waited for a free slot, which other jobs never left](a-stuck-workers-work-waited-for-a-free-slot.md)
- [A subquery in a LEFT JOIN's ON, and three other valid forms, were refused](valid-queries-that-were-refused.md)
- [A subquery without outer columns failed under a CASE that no row took](a-subquery-that-no-row-needed.md)
- [A subquery's column hid an outer table of the same name](a-column-hid-an-outer-table.md)
- [A subquery's order was dropped under an aggregate](a-subquerys-order-was-dropped.md)
- [A subquery's order was lost in a join, a UNION ALL or an unnest](a-join-or-a-union-dropped-an-order.md)
- [A successor could not tell a new table's folder from a bare mount point](a-bare-mount-point-passed-for-a-new-tables-folder.md)
- [A successor made a reported failure `unknown` again, and an outage kept a job for ever](a-successor-doubted-a-reported-failure.md)
- [A table's name or its log led out of the allowed prefixes](ways-out-of-the-prefixes.md)
- [A task could be held up for ever by a worker that no rule called sick](a-task-was-held-up-for-ever.md)
- [A test raced a task against the planner](a-test-raced-a-task-against-planning.md)
- [A UNION that began with a bare NULL had no type](a-union-that-began-with-null-had-no-type.md)
- [A view kept a function that had been replaced](a-view-kept-what-was-replaced.md)
- [A view's column failed for rows that a join excludes](a-views-column-failed-before-its-join.md)
- [A window frame was measured along another call's order](windows-that-shared-an-order.md)
- [A WITH query with an `unnest` or a LATERAL was computed anew for each use](a-with-query-with-a-lateral-was-computed-twice.md)
- [A worker failed every task once its empty folder had been cleaned away](a-cleaner-broke-idle-workers.md)
- [A worker of an older build was refused without a reason](a-hello-that-cannot-be-read.md)
- [A worker whose disk hung was called slow, or readmitted, or not noticed](a-hung-disk-was-called-slow.md)
- [A worker without the output's mount wrote to its own disk, and failed the job](a-worker-wrote-the-table-to-its-own-disk.md)
- [After an upgrade no coordinator would start, although all jobs had ended](an-upgrade-refused-an-idle-state.md)
- [An ADBC cursor appended its last values again](adbc-appended-the-last-values-again.md)
- [An aggregate of a float that was also its key saw 0.0 for -0.0](a-key-lost-its-sign.md)
- [An alias hid an outer column](an-alias-hid-an-outer-column.md)
- [An alias named `from` was refused](an-alias-named-from-was-refused.md)
- [An append was undone although a later commit was made from its rows](an-undo-took-back-rows-that-others-had-read.md)
- [An average of integers or long decimals added doubles](averages-added-doubles.md)
- [An estimate came after its job's end](an-estimate-came-after-the-end.md)
- [An id could commit twice, since only the job log knew of its commit](once-rested-on-the-job-log.md)
- [An id that had committed could still exit with 1](exit-1-for-an-id-that-had-committed.md)
- [An id that had committed exited with 1 or 2 when its table was never heard](a-lookup-that-died-denied-a-commit.md)
- [An id that had committed exited with 1 when its table was slow or its records were hard to read](a-failure-was-repeated-unchecked.md)
- [An id that had committed exited with 1 when its table's log could not be read](a-damaged-log-denied-a-commit.md)
- [An id that had committed exited with 1 while its table was outside `--allow-write`](a-table-that-was-only-readable-was-not-asked.md)
- [An id that no cluster remembers is not refused for another table](an-id-for-another-table.md)
- [An inequality across a cross join failed on rows that a later join excludes](an-inequality-of-a-cross-join-saw-excluded-rows.md)
- [An input that was rewritten with the same size and time was read as the pinned one](rewritten-input-went-unnoticed.md)
- [An old time in a named zone was printed as another instant](offsets-lost-their-seconds.md)
- [An older `--state` ran a job that had been cancelled or had failed since](an-old-state-undid-a-cancel.md)
- [An output mount that hung froze the whole coordinator](a-hung-mount-froze-the-coordinator.md)
- [An unmount just before a new table's commit gave a false end, then and later](an-unmount-at-the-intent-gave-a-false-end.md)
- [Another file passed for the one that a job had pinned](other-contents-passed-for-the-pinned-ones.md)
- [Bound values went to other places than were meant](parameters-went-to-other-places.md)
- [Calls that ignored the order of their rows](calls-that-ignored-an-order.md)
- [Casts misread text, and made lists of anything](casts-misread-text.md)
- [Casts that the script did not write lost a part of the value](implied-casts-lost-values.md)
- [Checkpoints dropped tombstones early, and large ones were never written](checkpoints-dropped-tombstones.md)
- [Clauses were parsed and then ignored](clauses-that-were-ignored.md)
- [Cleanup deleted every file that it could not prove to be needed](cleanup-deleted-needed-files.md)
- [Columns that should have matched by name did not](names-that-missed-their-match.md)
- [Connections without a token stopped the coordinator](strangers-stopped-the-coordinator.md)
- [Constants did not mean what was written](constants-did-not-mean-what-was-written.md)
- [Constants in constraints had other types than in Spark](constants-in-constraints-differed-from-spark.md)
- [Counting a task's failures by distinct workers failed sound jobs, and kept doomed ones going](counting-workers-by-name-was-not-enough.md)
- [CSV and JSON output changed values](values-changed-in-print.md)
- [CSV files gave swapped columns, made-up rows and numbers as text](csv-was-misread.md)
- [Damaged rows in `--state` were given as a query's answer](stored-rows-without-a-checksum.md)
- [Dates that Spark wrote in the Julian calendar were days off](julian-dates-were-days-off.md)
- [Declared types and options of CSV changed values in ways that nobody asked for](readers-bent-values.md)
- [Delta tables were misread where Spark spells things in other ways](sparks-spellings-were-misread.md)
- [Different expressions shared a name, and so a value](expressions-that-shared-a-name.md)
- [Different partition folders had one value](undecodable-folder-values-were-merged.md)
- [DISTINCT was ignored by some aggregates where a key is kept whole](distinct-that-was-ignored.md)
- [Durations of different units were read as one column](durations-of-different-units.md)
- [Each job that committed to a large table took its own gigabytes of the coordinator](logs-that-added-up.md)
- [Each window that needs its whole key copied all those before it](windows-copied-those-before-them.md)
- [Equal values had a standard deviation](equal-values-had-a-spread.md)
- [Everyday clauses were refused](everyday-clauses-were-refused.md)
- [Everyday filters no longer skipped row groups or partitions](filters-that-stopped-skipping.md)
- [Everyday forms with JSON's arrows, lists and subqueries were refused](arrows-and-subqueries-were-misparsed.md)
- [Everyday subscripts and constants were refused](subscripts-and-constants-that-were-refused.md)
- [Exit codes and advice invited a second run of a job that had committed](exit-codes-that-invite-a-second-run.md)
- [Files that a stream of Spark's had not committed were read as rows](uncommitted-files-of-a-stream-were-read.md)
- [Five everyday forms were refused, or failed the job](five-everyday-forms-were-refused.md)
- [Four more forms of constraint were enforced with another meaning than Spark's](constraints-that-spark-reads-otherwise.md)
- [Full disks kept a job waiting for ever, or failed the wrong one](full-disks-held-or-failed-the-wrong-job.md)
- [Functions differed from their namesakes in other systems](functions-differed-from-every-other-system.md)
- [Functions of texts, lists and numbers gave wrong values in corners](functions-gave-wrong-values-in-corners.md)
- [Functions of times lost hours and years, and took numbers for times](functions-of-times-lost-hours-and-years.md)
- [HAVING missed the alias of a key](having-missed-the-alias-of-a-key.md)
- [IGNORE NULLS went to an inner call](ignore-nulls-went-to-an-inner-call.md)
- [Inferred times lost their zone, or were compared as text](inferred-times-lost-their-zone.md)
- [INT96 lost its nanoseconds although they were declared](int96-lost-its-nanoseconds.md)
- [JDBC bound other values than it was given](jdbc-bound-other-values.md)
- [JDBC read unsigned integers as negative](jdbc-read-unsigned-integers-as-negative.md)
- [JSON output refused maps whose keys are not text](json-output-refused-maps.md)
- [More everyday keys and clauses were refused](keys-and-clauses-that-were-refused.md)
- [Most workers were excluded when all were short of CPU](overload-excluded-most-workers.md)
- [Nanoseconds could not meet the year 9999](nanoseconds-beside-the-year-9999.md)
- [Nested expressions and LATERALs doubled the plan with each level](plans-that-doubled.md)
- [Nested NOT IN and a median with a subquery could not be planned](subqueries-that-could-not-be-planned.md)
- [NOT IN and `arg_max` drew twice](draws-that-were-copied.md)
- [NOT IN could see other values when it looked for NULLs](not-in-looked-twice.md)
- [Of two columns with one name, an outer query read the second](the-second-namesake-took-the-name.md)
- [On an older `--state`, a job that had committed failed while its table was not mounted](an-absent-table-failed-a-committed-job.md)
- [One broken worker got every retry, and failed a valid job](a-broken-worker-got-every-retry.md)
- [One job's log took the last inodes of `--state`](one-jobs-log-took-the-last-inodes.md)
- [One lost file of the job log undid a cancel, a result or a takeover](one-lost-file-of-the-job-log.md)
- [One odd folder in a location made a column NULL for all the others](one-odd-folder-cost-all-their-values.md)
- [One passing error of a folder failed a job](folder-errors-were-final.md)
- [One useless worker kept a job waiting for ever while all other disks were full](one-useless-worker-kept-full-disks-waiting.md)
- [One user's error could command another's terminal](an-error-commanded-a-terminal.md)
- [One user's EXPLAINs held up everybody's drivers](explains-that-held-up-drivers.md)
- [One user's idle connections kept everybody out](one-users-connections-kept-everybody-out.md)
- [One value was computed twice, and came out differently](values-computed-twice.md)
- [Our fixes for NaN and nested NULLs missed comparisons that later passes made](comparisons-that-later-passes-made.md)
- [Partition columns were NULL because of one other file](partition-values-were-lost.md)
- [Plain windows were refused, and a sort of no rows could panic](windows-that-were-refused-or-panicked.md)
- [Queries with small answers took the square of their rows, and in effect never ended](small-answers-that-took-the-square.md)
- [Readings of Delta logs took every thread, and the coordinator stood by for good](log-readings-took-every-thread.md)
- [Rows that the query had excluded failed the job](excluded-rows-failed-jobs.md)
- [Rows, requests and lists of files piled up in the coordinator](requests-that-added-up.md)
- [Scripts filled the coordinator with tasks and plans](work-that-the-coordinator-had-to-hold.md)
- [Six steps of CASE were too large to plan](filters-that-grew.md)
- [Skipping made rows of lines that were no records, and hid how many it left out](skipping-made-rows-of-inner-lines.md)
- [Small queries kept the last worker for themselves](small-queries-kept-the-last-worker.md)
- [Small results filled `--state`, and no coordinator could come back](small-results-filled-the-state.md)
- [Some joins of three tables paired nearly all rows](joins-that-lacked-a-key.md)
- [Some uses of intervals, and some standard forms, were refused](intervals-and-standard-forms-were-refused.md)
- [Some window frames remembered rows that had left them](frames-that-subtract.md)
- [Sound readers were called partitioned, one after another, when several sources were cut off](sound-readers-were-blamed-for-a-cut-rack.md)
- [Summer time ended in 2099](summer-time-ended-in-2099.md)
- [Sums and averages of durations and intervals wrapped around](sums-of-spans-wrapped-around.md)
- [Tasks that only waited for a core counted as stalled](tasks-short-of-cpu-counted-as-stalled.md)
- [The `unnest` of a struct was refused in a subquery or a view](an-unnested-struct-was-refused.md)
- [The bounds of a series and the default of `lag` went round our casts](arguments-that-went-round-our-casts.md)
- [The branches of a set operation met in other types than DuckDB's](set-operations-met-in-other-types.md)
- [The express lane piled readers on a worker](the-express-lane-piled-up-readers.md)
- [The file lists of queued jobs could fill a coordinator and all its successors](file-lists-that-added-up.md)
- [The half-written files of a killed run were never deleted](half-written-files-outlived-a-vacuum.md)
- [The items of a list lost their order](a-lists-items-lost-their-order.md)
- [The list of jobs dropped the records that it could not read](the-list-of-jobs-dropped-unreadable-records.md)
- [The machine's other users could use a cluster, and read its state](other-users-of-the-machine.md)
- [The name of a new folder was not always synced](folders-whose-names-were-not-synced.md)
- [The name of a series meant an outer column](a-series-name-meant-an-outer-column.md)
- [The offset of a RANGE frame was bent to its key's type](range-offsets-that-were-changed.md)
- [The optimizer's rewrites changed answers](unsound-rewrites.md)
- [The plans of many jobs filled the coordinator and its log](plans-that-added-up.md)
- [The Python package raised an error for a COPY that had committed](python-raised-after-a-commit.md)
- [The same id from another folder exited with 0, and wrote nothing](an-id-from-another-folder.md)
- [The scheduler's panics failed a job that had done nothing](a-panic-failed-a-bystander.md)
- [The undoing of a broken commit could take back one that had been confirmed](an-undo-took-back-a-confirmed-commit.md)
- [The waits for several hung mounts added up](waits-for-hung-mounts-added-up.md)
- [The waits for several sick workers added up](waits-for-sick-workers-added-up.md)
- [Times of day were united with text as times](times-of-day-were-united-with-text-as-times.md)
- [Two jobs that overlapped made one table inside the other](two-new-tables-were-nested.md)
- [The shell changed pasted text, and ran it on after an error](the-shell-changed-pasted-text.md)
- [Two kinds of path led to another table than was meant](a-path-led-to-another-table.md)
- [Two tables of one name were taken for one](tables-that-shared-a-name.md)
- [Two workers with one address evicted each other for ever](two-workers-evicted-each-other.md)
- [What a sample missed was dropped, rounded or reinterpreted](inferred-tables-bent-values.md)
- [With `truncated_rows`, a CSV column that only the folders had was NULL](truncated-rows-hid-a-folders-value.md)
- [An error page or a first row passed for a CSV header](anything-passed-for-a-header.md)
- [Numbers that the sample missed were text, without a note if they were nested](numbers-that-the-sample-missed.md)
- [A declared `BOOLEAN` refused `Y` and `yes`, which a cast takes](declared-booleans-refused-yes.md)
- [A name that a file repeats is numbered otherwise than in DuckDB](repeated-names-in-a-file.md)
- [`IS NULL` skipped a Delta file whose NULLs nobody had counted](uncounted-nulls-were-skipped.md)
- [A comma too many moved a CSV line's values into an empty last column](a-comma-too-many.md)
- [A compressed file without bytes passed for one without rows](compressed-files-without-bytes.md)
- [A worker that was short of threads failed jobs, or lost a slot for good](a-worker-short-of-threads.md)
- [A worker that waited for a route did not end on SIGTERM](a-worker-without-a-route-did-not-drain.md)
- [A client could never fetch rows from a slow `--state`](a-slow-state-never-sent-its-rows.md)
- [Each result of the Python package kept a descriptor](each-python-result-kept-a-descriptor.md)
- [After the job log is lost, a failed query kept its rows](a-lost-log-keeps-a-failed-querys-rows.md)
- [A sound catalog was called faulty for good](a-sound-catalog-was-called-faulty.md)
- [A local run with too few descriptors waited for ever](a-local-run-without-descriptors.md)
- [The version did not change with all the code that workers run](the-version-missed-two-crates.md)
- [A table feature that came and went let a failed job commit](a-passing-feature-let-a-failed-job-commit.md)
- [A table that is made anew during a commit's write gets that commit](a-table-made-anew-during-a-commit.md), which is still open
- [Two slips in its settings opened a cluster](slips-in-settings-opened-a-cluster.md)
- [With most workers broken, the diagnoses went round in a circle](diagnoses-went-round-in-a-circle.md)
