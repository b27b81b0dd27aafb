# The journal

Each entry is one decision: the problem, the options with their numbers, the wrong guesses, and the choice. Its figures
are those of the commit that it names. Today's are in [the benchmarks](../docs/benchmarks.md). Read
[ARCHITECTURE.md](../ARCHITECTURE.md) first, and then these in order. Entries keep the words of their day:

| An older entry says | The code now says |
|---|---|
| census | output statistics |
| pilot | sampling stage |
| relay, recut | repartition |
| share (of a shuffle) | block |
| carry | the summaries that a piece reads |
| judging a row, verdict | tracking whether a row has a match |
| picks | indexed columns |
| sieve | runtime filter |
| twin | speculative attempt |
| survey, grain | inference, the size of a row group |
| exile, pardon | exclude, readmit |

**The core ideas**

- [Tasks repeat byte for byte](tasks-repeat-byte-for-byte.md)
- [The planner is a function that waits](planning-as-a-function-that-waits.md)
- [Lineage, with a few copies](recovery-policies.md)
- [The job log is also the lock](job-log-and-takeover.md)
- [Running ahead of the job log](running-ahead-of-the-log.md)
- [Setting jobs aside, and planning again](setting-jobs-aside.md)
- [Which builds may meet](which-builds-may-meet.md)
- [No live job crosses a release](no-live-job-crosses-a-release.md)
- [What a statement is, and which error it was](statements-and-codes.md)
- [Untying the coordinator](untying-the-coordinator.md)

**Splitting hot keys**

- [A census in place of sizes](a-census-in-place-of-sizes.md)
- [Cuts come from a pilot, with a recut when it misleads](pilot-recut-or-sorted-runs.md)
- [One repartition stage in place of three](one-repartition-stage.md)
- [One evaluator for split windows](one-evaluator-for-split-windows.md)
- [A window of counts reads its rows once](counting-while-shuffling.md)
- [Sorted lists, wide frames and many columns](lists-frames-and-many-columns.md)
- [Outer joins in a grid](judging-rows-across-a-grid.md)

**Shuffles, and losses at scale**

- [The shuffle transport](shuffle-transport.md), and [fewer copies of it](fewer-copies-of-a-shuffle.md)
- [After the scan: the real night's profile, and one run for each task](after-the-scan.md)
- [Homes against bundles: prefetching a shuffle](homes-or-bundles.md)
- [Pacing prefetches](pacing-prefetches.md), and [keeping what they have fetched](keeping-prefetched-input.md)
- [Waiting for a source](waiting-for-a-source.md)
- [The ends of stages, and what a loss waits for](the-ends-of-stages.md)
- [Where a real worker's core goes, and the last tasks of a stage](a-real-workers-profile.md)
- [Going round a sick worker](going-round-a-sick-worker.md)
- [Waiting for a frozen machine](waiting-for-a-frozen-machine.md)
- [The worst moments for a loss](noticing-a-loss-sooner.md)
- [The coordinator at 400,000 tasks](coordinator-at-the-real-size.md)
- [A coordinator that cannot fall behind](a-coordinator-that-keeps-up.md)
- [The real jobs' plans at 40 TB](plans-at-40-tb.md)
- [What 600 real machines showed](at-scale.md)
- [Long, Wide and Deep](long-wide-and-deep.md)
- [The first run at 40 TB](the-first-run-at-40-tb.md), and [why it collapsed](why-the-first-run-collapsed.md)
- [An eighth of the night](an-eighth-of-the-night.md)
- [Half of the night](half-of-the-night.md)
- [The whole night](the-whole-night.md)
- [The second run at 40 TB](the-second-run-at-40-tb.md)
- [The third run at 40 TB](the-third-run-at-40-tb.md)
- [What a moved byte costs](what-a-moved-byte-costs.md)
- [The fourth run at 40 TB](the-fourth-run-at-40-tb.md)
- [What width costs in a shuffle's transfers](what-width-costs.md)
- [Hard nights: waves and takeovers on 300 machines](hard-nights.md)
- [Redoing a wide stage at its first pace](redoing-a-wide-stage.md)
- [The fifth run at 40 TB](the-fifth-run-at-40-tb.md)
- [What the third run waited for](what-the-third-run-waited-for.md)
- [Where the night's time goes, beside the limit](where-the-nights-time-goes.md)
- [The limits of scale](limits-of-scale.md)
- [Narrow, against 31a55ce](narrow-against-the-last-release.md)
- [Reactions that cost less than the fault](reactions-that-cost-less.md)
- [Going round a pause](going-round-a-pause.md)
- [Where short pauses cost time, and why a long rerun is not divided](pauses-on-a-small-fleet.md)
- [A bad link between zones](two-zones.md)
- [Tiny shares: a shuffle in two hops](shuffles-in-two-hops.md)
- [What a storm of losses costs](waiting-out-a-storm-of-losses.md)
- [Small disks: what to evict, and when](small-disks.md)
- [Shuffles on a lean fleet](shuffles-on-a-lean-fleet.md)
- [Faults that were marked as chance](faults-that-were-marked-as-chance.md)
- [Deaths by chance, and tasks that kill](deaths-by-chance.md)
- [Working through a notice](working-through-a-notice.md)
- [Copying more amid churn](copying-amid-churn.md)
- [A roll call amid losses](a-roll-call-amid-losses.md)
- [Saving to a store](saving-to-a-store.md)
- [A store by default, and who is believed about it](a-store-by-default.md)
- [Limiting the saves of a whole cluster](limiting-the-saves.md)
- [A task that outlasts most workers](hedging-a-long-task.md)

**Right answers, from input to output**

- [What is rewritten in DataFusion's plan](sql-rewrites.md)
- [Quotients of integers, and other SQL with two readings](quotients-of-integers.md)
- [Exact numbers beside floats](exact-numbers-beside-floats.md)
- [Names in any case](names-in-any-case.md)
- [We turn subqueries into joins ourselves](decorrelating-subqueries.md)
- [Fixes to DataFusion that can be removed again](fixes-that-can-be-removed.md)
- [Arithmetic that fails on overflow](checked-arithmetic.md)
- [Sealing deep expressions](sealing-deep-expressions.md)
- [Pinning and dividing tables](pinning-and-dividing-tables.md)
- [Text that looks like numbers or dates](text-that-looks-like-values.md)
- [Inferred text that is added to a column](text-added-to-a-column.md)
- [One reading for a column](one-reading-for-a-column.md)
- [Blank and missing input](blank-and-missing-input.md)
- [The layout of a CSV file](the-layout-of-a-csv-file.md)
- [What the readers' notes became](what-the-readers-notes-became.md)
- [When bad lines, or one bad worker, should fail a job](bad-lines-and-bad-workers.md)
- [Writing Delta tables](delta-output.md)
- [One verdict: the table's log decides whether a job has committed](one-verdict.md)
- [One machine for a job id](one-machine-for-an-id.md)
- [A catalog in a Delta log](a-catalog-in-a-delta-log.md)
- [One venue for each run](one-venue-for-each-run.md)
- [Exports: drafts, a verdict, and then their names](exports.md)
- [MERGE shuffles edits, and not the table](edits-by-place.md)
- [A MERGE whose keys are all in one file](a-clustered-merge.md)
- [A VACUUM beside live jobs](vacuum-beside-live-jobs.md)
- [Erasing values from a log](erasing-from-a-log.md)
- [Syncing what others wrote](syncing-what-others-wrote.md)
- [Four faults of storage that are still open](what-storage-still-lacks.md)
- [Sharing a table: what a commit checks, and when](sharing-a-table.md)
- [Reading tables that others wrote, and the size of our own](reading-others-tables.md)
- [When the store's answer is lost](lost-answers-from-the-store.md)
- [Publishing an export](publishing-an-export.md)
- [A VACUUM commits first](a-vacuum-commits-first.md)
- [One version of each table](one-version-of-each-table.md)
- [Edits are built as plans, not as text](edits-as-plans.md)
- [Whose place it is](whose-place-it-is.md)
- [Who may read](who-may-read.md)
- [Only an admin closes a place](places-are-for-admins.md)
- [A warehouse's identity](a-warehouses-identity.md)
- [A table knows an id without its user](a-table-knows-an-id-without-its-user.md)
- [Resuming a dbt node](resuming-a-dbt-node.md)
- [A dbt retry keeps its first id and time](a-retry-keeps-its-first-id.md)

**Speed**

- [Analysts' queries that took slow paths](analysts-slow-paths.md)
- [A web log, and an analyst's everyday queries](everyday-queries.md)
- [TPC-DS 39, TPC-H's last gap, and a hundred fresh queries](a-third-set-of-fresh-queries.md)
- [Several DISTINCTs, later pages, and TPC-H again](several-distincts-and-later-pages.md)
- [A Snappy decoder of our own, which is not shipped](a-snappy-decoder.md)
- [Where the nightly job's time went](where-the-nightly-jobs-time-went.md)
- [What a row costs after it has been read](after-the-readers.md)
- [A row should go to memory once](rows-to-memory-and-back.md)
- [The nightly job's roofline](the-nightly-jobs-roofline.md)
- [Twice as fast?](twice-as-fast.md)
- [The figures of 0.2.0](the-figures-of-0-2-0.md)
- [A zstd decoder of our own](a-zstd-decoder.md)
- [A cheaper scan: wide vectors, and the decoder's waits](a-cheaper-scan.md)
- [Sixteen zstd blocks at once, and JSON's odd lines](sixteen-blocks-at-once.md)
- [A shuffle's rows wait in sorted chunks](sorted-chunks.md)
- [Rows that mostly tie are ranked by counting](ranks-by-counting.md)
- [The night's join and window, by their misses of the cache](the-join-and-the-window.md)
- [Less to do after the scan: a DISTINCT's states, and the rows' order](less-after-the-scan.md)
- [Numbers of 64 bits, and one row of states for each group](narrow-numbers.md)
- [Warm memory, and what else was left in the nightly job](warm-memory.md)
- [Reading JSON lines by their shape](json-lines-by-shape.md), [in groups](json-lines-in-groups.md), and [in chains](json-lines-in-chains.md)
- [Where TPC-H's time went](where-tpch-time-went.md)
- [Where TPC-DS's time went](where-tpcds-time-went.md)
- [Where a small query's time went](where-a-small-querys-time-went.md)
- [A large result on its way to the client](a-large-result.md)
- [A cache of decoded columns](a-cache-of-decoded-columns.md), and [keeping plans](keeping-plans.md)
- [Filters that copy nothing, and a join's texts as numbers](filters-that-copy-nothing.md)
- [A core should not wait for the store](downloading-ahead.md)
- [A harness that wastes no machine time](a-harness-that-wastes-nothing.md)
- [Relying on less of a store](relying-on-less-of-a-store.md)
- [Keeping every store busy, with few requests](spreading-a-scan.md)
- [Reading few rows of a wide table](reading-few-rows.md)
- [Page indexes, Bloom filters, and a Delta log's bounds](page-indexes-and-bloom-filters.md)
- [Measuring each operator](measuring-each-operator.md)
- [The size of the program](the-size-of-the-program.md)
- [A total over a many-to-many join does not make the pairs](totals-over-pairs.md)
- [What was true at that moment: `ASOF`, open periods, bands and a `MERGE`'s repeats](joins-in-time.md)
- [Joins that read less](joins-that-read-less.md)
- [A flat profile, and what was still in it](a-flat-profile.md)
- [Three figures got worse: the machine, or the code?](the-machine-or-the-code.md)

**Memory**

- [The allocator keeps freed memory only while there is room](keeping-a-worker-within-its-memory.md)
- [An operator that overruns is run again in parts](answering-an-overrun.md)
- [What an operator would copy is measured first](measuring-before-copying.md)
- [Input files are weighed before they are decoded](weighing-input-files.md)
- [Shuffle indexes within the budget](shuffle-indexes-within-the-budget.md)
- [One huge query](huge-queries.md)
- [A fuse behind the forecasts](the-fuse.md)
- [Tasks in child processes](tasks-in-child-processes.md)
- [Planning in child processes](planning-in-child-processes.md)
- [Which of the coordinator's rations are one idea](rationing.md)

**Analysts**

- [A small query beside the nightly job](sharing-slots.md)
- [Forty analysts beside the nightly job](forty-analysts.md)
- [Sharing slots with two mechanisms in place of five](fair-queueing.md)
- [Stopping tasks for a job that is kept waiting](preemption.md)
- [A backfill is a line, and full disks fail only a job that is alone](a-backfill-is-a-line.md)
- [Limits, deadlines, cost and shared credentials](limits-deadlines-and-cost.md)
- [Flight SQL and the shell](flight-sql.md)
- [PostgreSQL's protocol, in place of Arrow's JDBC driver](postgresqls-protocol.md)
- [Browsing with PostgreSQL's tools](browsing.md)
- [Everyday SQL](everyday-sql.md)
- [What libraries and a search for repetition saved](libraries-and-size.md)
- [What the drivers lose](what-drivers-lose.md)
- [The Python package runs the program](a-thin-python-package.md)
- [A dbt adapter without staging tables](a-dbt-adapter.md)
- [Appends that land once: dbt's retry, and a table that many would make](appends-that-land-once.md)
- [How a data frame reaches the workers](data-frames.md)
- [The time that a job has left](time-left.md)
- [A fleet that follows the work](a-fleet-that-follows-the-work.md)
- [One job of 400 TB](one-job-of-400-tb.md)
- [A web page for 400,000 tasks](a-web-page-for-400000-tasks.md)

**Testing**

- [Giving each part of the scheduler its own state](the-parts-of-the-scheduler.md)
- [The simulator, and how far to trust it](simulator.md)
- [Oracles that need no other engine](oracles.md)
- [Fault tests move the job in lockstep](fault-tests-in-lockstep.md)
- [The bugs that were mended](bugs/README.md), and [what the fixes cost](what-the-fixes-cost.md)
- [A change to the scheduler that was taken back](a-scheduler-change-taken-back.md)
- [What the audits found](what-the-audits-found.md)
- [Trying the newest features](trying-the-newest-features.md)
- [Tests that were changed after they failed](tests-changed-after-failing.md)
- [Where CI's time went](where-cis-time-went.md)
