# Appends that land once: dbt's retry, and a table that many would make

## `dbt retry`

**The problem.** Each of dbt's statements had a random id. If dbt gave up on a job that then committed, `dbt retry` appended the same rows under a new id.
So did a retry after a failed post-hook, which a warehouse with transactions would have rolled back.

Only the last option was built.

| Option | Against |
|---|---|
| Read the id from the error in `run_results.json` | A failed hook's error has none, and `--fail-fast` records a model that was running as skipped |
| Keep each id in a file of our own | A retry on another machine gets only `run_results.json`, by `--state` |
| Make the id a hash of the statement | Tomorrow's run may have the same text. And a retry's differs if the first try made the table, or if the model holds `invocation_id` |
| **Make it a hash of the table, the batch and the first command's `invocation_id`** | Each retry must pass that on. dbt has no place for an adapter's notes, so it goes into `metadata.env` |

The table commits an id once, whatever its script, so nothing else is needed against doubled rows. But the model should also succeed. So a retry first cancels
the id, which gives its verdict. In case the cluster has forgotten it, it also reads the table's history. Should both miss a commit, the engine refuses the statement.
Waiting for a live job would keep its work, but the user may have mended the model since.

**Skipping only the statement would lose rows.** A common pre-hook deletes the day that the model appends. So the pre-hooks are skipped too. A `run_query` in
the model's text runs before the adapter is asked, so if that has changed the table, the retry fails and says so. Hooks at first got no lasting ids, since one that
refreshes a staging table must run again once its source is mended. [That has changed](resuming-a-dbt-node.md).

## `CREATE OR APPEND`

**The problem.** A job learns whether it makes the table or appends when it is prepared. Ingests that began together each wrote a new folder, and
all but one lost the race for the name.

Again only the last option was built.

| Option | Against |
|---|---|
| Make an empty table first | A failed job leaves it, and readers see a table without its first rows |
| The loser commits its files to the winner's table | Its run would have two [venues](one-venue-for-each-run.md), and its files may not suit that table |
| The loser is aborted, and its client retries | Another client of the id sees a failure, and then a commit that nobody asked for. The work is done twice |
| **The others wait, before they are prepared, until the first has ended** | The first job runs alone. Two clusters, and runs without one, still race |

The wait lies before a run has a venue, so the commit is as it was. In 30 rounds of 16 uploads to a new table, all 480 landed once. Each round killed the
coordinator or a worker, which in 12 rounds struck while uploads were under way.

## What was left behind

A late part of an upload waited up to 10 minutes for the next listing. The pauses now start at 5 s after a takeover or a failed write, and double.

The gate of a killed run without a cluster stays a known issue. It looks like that of a commit which may yet land, and ignoring it would let two tables nest.
A lock that dies with its process would tell the two apart in a local folder, but not in a bucket or on NFS, and would be one more rule in the commit.
Whoever finds the lock free on a local disk cannot even know that no run writes to that disk over NFS. An abort in the killed run's name would make the outer table, and
deleting its gate would let a late commit nest the two. 31a55ce's log marker did the same harm.
