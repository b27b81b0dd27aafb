# Resuming a dbt node

**The problem.** Only an incremental model's own statement had [a lasting id](appends-that-land-once.md). Independent testing at 31fb1c37 showed a retry doubling a hook's rows,
a table's old job overwriting the retry's, and a repeated pre-hook deleting rows that had just landed. The hard part is to say when a statement is "the same" in another try.

Only the last option was built.

| A statement is known by | Against |
|---|---|
| Nothing: restore the tables on a failure, and run all again | dbt may have lost its cluster, and a `RESTORE` takes back others' commits |
| Its place among the hooks | A user who removes or adds a hook, or a loop over the days that are missing, makes another statement pass for done |
| Its text | Audit hooks hold `invocation_id` and `run_started_at`. And an edited `DELETE` would run again, while the `INSERT` after it would not |
| **Its text without this try's id and times, and that of all the writes before it** | A text that varies in another way runs again, as it did before |

So a retry passes over a prefix of each phase: the pre-hooks, the header, a project's strategy, the post-hooks. The post-hooks' chain begins with the id of the model's statement,
so they all run after a table is built anew. One mix is left, an unchanged `DELETE` before an edited `INSERT` that had committed. The table's history shows it, and the retry fails.
It also fails after a `RESTORE`, and if an edit that was built is taken back. The first version missed both, and passed over work that no longer stood.

**Having committed is not enough: the effect must still stand.** Independent testing at 634d028c found three ways in which a model ran without what its pre-hook had prepared.

| If the effect may be gone | Against |
|---|---|
| Run the pre-hooks again whenever the model has yet to run, as 31fb1c37 did | Doubles their rows |
| Run them again if their table has been emptied or replaced | Their source may be spent, as the inbox below is |
| Fail after any later commit to the table | No project whose models share an audit log could retry |
| Fail only if the model's text names the table | It may read it through a view |
| **Fail after any later commit, unless both only append, or one keeps the rows** | Also refuses harmless cases, such as hooks that each update their own row of one table |

A later commit that the retry passes over in its turn does not count, nor do the node's changes to its own table. The failure comes only when a statement has to run.
A view, a dropped table and a `DELETE` of nothing leave no history, so for those the cluster's list of jobs is asked. That does not show other clusters' jobs, and [is cut short](bugs/a-retry-missed-some-changes-to-its-stage.md).
A statement with an earlier try's id or time is passed over too, but then nothing that may read its table may run with this try's.

Every id but an incremental model's own holds a mark of the first command. So one listing finds the jobs to cancel, without knowing their texts. That one id stays as 31fb1c37 made it,
so a retry across the upgrade does not append twice.

**What it costs.** A pre-hook that fills a staging table is not run again after its source is mended. The model then fails as before, and needs `dbt run`. Running such "harmless" statements again
was rejected: after `CREATE OR REPLACE stage AS FROM inbox; DELETE FROM inbox`, it would lose the inbox. A retry also reads one history for each write.

A `run_query` in a model's text has no lasting id. dbt runs it at each compilation and for each batch, and it often makes a table only to read and drop it.

`tests/dbt_adapter/test_resuming.py` fails eight kinds of node before and after each of their writes, and compares the tables with a calm run's.
