# A catalog in a Delta log

**The problem.** Analysts could not share a table by name, and any user could empty another's. Of 349 files in Wikimedia's pipelines, 340 create,
insert into, drop or delete from a named table. A catalog had to need no server, and keep every promise of [a commit](one-verdict.md): once for each id, and
never after a reported failure.

## Where the catalog lives

Only the last was built. The others fell on paper.

| Option | For | Against |
|---|---|---|
| In the job log | No new files | It can be restored or lost, and a second cluster or a `run` without one cannot see it |
| A file for each table | Reading one costs the same at any size | A rename is two writes. A drop is an absence, which a late write undoes |
| A numbered log of our own | Fewer requests than a Delta commit | A second verdict, with its own checkpoints, stakes, gates and model |
| A Delta table with a row for each entry | Any reader can list it | Each statement rewrites a Parquet file, so any two conflict |
| A Delta table's properties | No new kind of action | Each commit repeats all entries: about 1 MB at 5,000 tables |
| **`domainMetadata` actions in a Delta log** | The decision and its model are unchanged. The library's checkpoints carry the entries | A commit reads the whole checkpoint |

Every statement then became a `COPY`, often of no rows. The ledger, the state machine and the job log's format did not change. The price is that
even a `DROP` needs a worker for one empty task.

An edit is a function of the entries, and is judged again on each version that it tries to follow. So statements on different names never conflict.
Eight writers made 127 tables a second up to 1,000, and 53 a second on the way to 5,000.

## `CREATE TABLE AS` touches two logs

| Option | Against |
|---|---|
| Name first, rows second | A failed job leaves an empty table |
| The entry is pending until the table has its verdict | Each reader must settle others' jobs, and a dead job holds the name |
| **Version 0 in a folder that nobody knows, and then the catalog's commit, which is the verdict** | A `run` that is killed without a cluster leaves that folder behind |

**A wrong guess:** to name the folder by the id and the run, so that two clusters with one id would share it. But a `run` without a cluster may fail without an
abort, and would then delete the folder under its twin. The name is random, and the catalog's commit records which one it has named.

`CREATE OR REPLACE` could have made a new folder too, and so always had its verdict in the catalog. We overwrite in place, as Spark does, since history
and readers by path would otherwise be lost. Its verdict may then be in either log. So version 0 also names its job, and a twin that finds the table
finds the commit.

## An id whose name has moved

`INSERT INTO t` commits to the table alone. If `t` is then renamed and made anew, as dbt does at each run, the id would find no verdict in the new `t`.
Recording each insert in the catalog would mend that, but make all tables' writers race for one log. So an entry keeps its former names, a dropped table keeps an entry
until it is deleted, and an id that a user chose is sought in all of them.

Two runs of one id at once showed one more gap, on paper: the slower finds that the table "already exists", and reports a failure for an id that has
committed. So a statement that is refused asks for its verdict again.

The outside check then made an id commit twice: one cluster had prepared it, the name passed to a new table, and a second cluster ran it there. We had put that among the
assumptions. But the first run's stake lies beside the old table, so the second now waits while it is there. That left runs without a stake: those that have no
cluster, or are still being prepared. [A venue](one-venue-for-each-run.md) closed that gap.

## Owners

Rights are checked by location, so a name, a declaration and a path need one rule. Checking by the table's id would also see through second mounts, but would
make every copy of a table its owner's. We first meant to let anybody register a Delta table without owning its location. That is a named table which
anybody can change, so only admins register, and others make a view.

## What it costs

[The benchmarks](../docs/benchmarks.md#named-tables) have later figures. These are from a busy machine.

- A planner process keeps its last reading, and checks it with two requests at once. So queries and inserts cost the same with 10 tables and with 5,000.
- The ids of past statements weigh more than the entries. With four `txn` actions for each, a statement took 40 ms at first, 170 ms after 50,000
  others, and 335 ms after 100,000. They now have two. Those of generated ids could expire, within format 1, but do not yet.
- `information_schema` was a `VALUES` list, and 100,000 columns took 26 s. As one list for each column they take 5.5 s.

Random statements against DuckDB found one bug: `CREATE TABLE IF NOT EXISTS ... PARTITIONED BY` failed if the table was there. A race of two clusters found
another, only on an overloaded machine: an `INSERT` reads its table twice as it is prepared, and failed if a column was added in between.
