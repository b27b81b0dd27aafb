# A dbt retry keeps its first id and time

**The problem.** [A retry passes over what has committed](resuming-a-dbt-node.md), but dbt gave it a new `invocation_id` and `run_started_at`. A hook that deleted "other runs' rows" then deleted
the first try's. The adapter rendered templates twice, traced spellings of the time and searched each model's ancestors, in order to refuse such hooks. Nine tested cases still lost rows with exit 0, and
harmless hooks were refused.

| Option | Result |
|---|---|
| Trace further | A stamp can pass through any table, so each round found new losses |
| Do as dbt-duckdb and dbt-postgres do | They lose the same rows |
| Refuse every retry of a project that uses either name | Nearly every project has an audit hook |
| **Give templates the first try's values** | All nine cases pass, and `stamps.py`, `start_time.py` and `lineage.py` go |

dbt has no setting for it, so the adapter replaces `dbt.context.base.get_invocation_id`. Each retry checks that templates really see both values, and fails otherwise. The package admits only the minor
version of dbt that the suite runs.

## What the trial had missed

- dbt renders `dbt_project.yml` before it makes the adapter, so a `+sql_header` there had the retry's id. The values are now taken up when the retry reads its profile.
- The trial left out of a statement's id every time between the first try and now. `run_started_at` plus an hour would then have changed the id once the hour had passed. Only this try's own span is left out.
- **One id for all tries makes a new hazard.** `on-run-start` runs in every try. If it inserts a row with the id, a model that joins on the id now gets two. Passing over all of `on-run-start` was rejected, since
  `on-run-end` may have undone it. Passing over only the `INSERT` loses rows if the next statement empties its source. So such an `INSERT` is passed over if it reads no table, and fails the retry if it does.
  At first it was known by the id or the time in its text. [That missed too much](#an-insert-that-all-tries-come-by).
- Each statement's id now comes from its own text and those before it, not from its whole hook. A retry of a run of 0.1.0 would therefore repeat hooks, and is refused.

## Two rules in place of searches

**A project's own strategy.** The adapter searched the list of jobs and tables' histories for what a strategy had written, and missed a watermark in a view once the list was cut. Now each try notes in its
results that the strategy has begun, and with which text and input, and any other text or input is refused. A checksum of the model's file was not enough, since Jinja may read the watermark into the text.
A retry that is killed leaves no results, so the history of the strategy's stored rows is asked too.

**A pre-hook that removes the model's rows** asks for a transaction, and gets none. It is refused unless it says `transaction: false`. An `UPDATE` and a `sql_header` count too, since they lose values in the same way.
Independent testing extended the rule to a `run_query` in the model's text, and to the hooks of a project's own materialization, for which the adapter replaces dbt's `run_hooks`.
The text may still drop its whole schema, since dbt's suite for adapters does that.

## An INSERT that all tries come by

Independent testing doubled such rows in four ways: with a hashed id, with a `DELETE` of other rows between the tries, in the post-hooks after a failed batch, and in `on-run-end`, where `INSERT INTO archive ... WHERE run = id` now finds the first try's rows again.

| Question | Rejected | Chosen |
|---|---|---|
| Is it stamped? | Seeking spellings has no end, and a stamp may come from a table. To assume so always would refuse retries in projects that the shared id cannot affect | It may be, if any template names either variable |
| Are its rows still there? | A history says that rows were deleted, but not which. To fail after any `DELETE` would refuse a lock that `on-run-end` releases | Compare the table with its versions before and after the `INSERT`, and fail if that does not settle it |

The cost is in projects that name either variable. There a retry also passes over an `INSERT` without a stamp, as a calm run has it once too, and fails at one that reads a table and whose rows are there.
