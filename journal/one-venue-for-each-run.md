# One venue for each run

**The problem.** [One verdict](one-verdict.md) rests on all who have a run racing for one log. With [named tables](a-catalog-in-a-delta-log.md), the log
depends on when a statement is prepared. After a rename, `INSERT INTO t` means another table. `CREATE OR REPLACE TABLE t` commits to the catalog if there is no `t`,
and otherwise to `t`. Waiting for the first run's stake missed a run that had none yet, and one without a cluster.

We held the first run at a proxy, before its stake or before its commit, moved the name, and sent the id again. All 8 cases gave exit code 0 twice. The `INSERT`
left its row twice, and the `CREATE OR REPLACE` took away a row that had been confirmed in between.

## Options

Only the last was built. The others fell on paper.

| Option | Against |
|---|---|
| Give every run a stake, and read the catalog again after writing it | It is safe. But a run without a cluster has no successor, so its stake would outlive a kill, and hold the id until somebody deletes a file. A cancel during preparation already did that |
| Fail a run whose name has moved, as it commits | The check and the commit are in two logs, and a write may land at any time after its check |
| Commit every statement to the catalog too | All writers race for one log, at 53 to 127 commits a second |
| Write an abort to each table that has had the name | A week of hourly dbt runs is 168 writes for each statement |
| The second job follows the first to its table | A retry on the next day would overwrite the backup that the table has become |
| **A file, created only if absent, names the run's log. Whoever finds another there races that run with an abort** | One more write and one small file for each statement. A live twin may be aborted needlessly |

**A wrong guess** was that the stake had only to come earlier. A stake says that somebody *may* commit, and nobody else can make that untrue. An abort can.

## Why an id commits once

1. The file is named by the table's name, the id and the run's number, and never changes. No job is queued before it has seen that file name its own log. So every
   commit and abort of run *n* goes to one log, where the checked decision gives it one verdict.
2. Run *n* + 1 starts only after an abort of *n* has been read. By 1, that was in the venue of *n*, which so can never commit.

Neither step reads the catalog, so it does not matter when names move. With A first and B second, on different logs:

| When B looks at the file, A | Then |
|---|---|
| Has not written it | B's log is the venue, and the two change places |
| Has written it, and is preparing, computing or dead | B's abort lands there. A can only read that |
| Has sent its commit | That and B's abort race for one version. Both report the winner |
| Has committed since B asked the tables | B reads the commit before it writes, and reports it |

Two cases need more than that.

- **An abort that has only won a gate**, in a warehouse whose catalog was made just then, does not stop a twin that saw the catalog first. On one table the next run races
  that twin, but here it may have another venue. So the abort is repeated in the catalog first. We found this on paper.
  `test_an_abort_whose_gate_lands_after_the_catalog_stops_a_twin_that_passed_no_gate` forces the race, and without the repeat its id commits twice.
- **A venue that has been dropped and forgotten**, after 7 days, can give no verdict. Its run's number is passed over. Its rows went with the table, and the id was never
  promised to be known for longer.

The files are kept. Deleting one after its verdict would make every job ask all former tables again once it has its venue, even a job with a generated id.

They also mended a smaller bug. `status` and `cancel` of a failed run asked only that run's log, and so missed the commit of a retry on another cluster.
A job now records its table's name, and they ask the venues of all its id's runs.

The wait for a stake remains, but only to spare a cluster's live run, and `--retry` does not wait. So a stake that was left behind no longer holds an id.

**The needless abort has one case without a twin.** The outside check found a `CREATE OR APPEND` whose coordinator died after it had chosen the catalog. A sibling made the table, so the
client's second sending chose that, aborted its own dead run, and failed. To start the next run unasked would mend it, but nobody can tell that run from a live one on another cluster. That
one's client would be told of a failure, might send its rows under a new id, and would then have them twice. So it stays a known issue. A venue that names the sending's nonce would tell, but fell on paper:
a twin may have joined that run since, and a `cancel` elsewhere may have written its abort. Either would be told that the id has not committed, and the unasked run would then commit it.
