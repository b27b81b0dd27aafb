# A dbt adapter without staging tables

Teams keep their SQL in dbt, which said "Could not find adapter type reweave!". Of the 7,481 models in one public project, 4,354 merge. dbt's
default macros assume transactions, temporary tables and a driver with a session. Reweave has none of those, but each statement is atomic.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How statements travel | The package `reweave`, with a job id for each | Flight SQL would save starting a process. But it knows one address and has no id, so after a takeover nobody knows whether an append has landed. It was not built |
| Where it ships | In the one wheel, with an extra | A `dbt-reweave` distribution would need that very wheel anyway, and be a second file to hand round |
| Replacing a table | `CREATE OR REPLACE`: one commit | dbt's default builds, renames twice and drops: four commits to the catalog, a moment without the table, and no history |
| An incremental model's or a snapshot's new rows | A subquery that passes for a relation | A staging table writes them twice, takes two more commits, and is kept for 7 days |
| The same, for a project's own strategy | A staging table after all | One that deletes and then inserts would evaluate a model that reads `{{ this }}` twice, with two results |
| `delete+insert` and `microbatch` | One `MERGE`, whose source has the new rows and a marker for each key | A failure between two statements would lose rows. `WHEN NOT MATCHED BY SOURCE AND EXISTS` worked, but reads every partition and names the model twice |
| The tests' environment | A second one | pip cannot install dbt beside our mypy, and dbt also takes an older `python-dateutil` |

## The worst gap was seeds

The guess was the cost of a statement: a process, a job and a commit, against a call within DuckDB's process. With one thread that shows. A test takes
0.10 s against 0.03, a small table 0.16 against 0.11, and a merge 0.26 against 0.10. With 8 threads it does not, and the project
[builds sooner](../docs/dbt.md#speed) than on DuckDB, which gained nothing from threads. The likely reason is that dbt's own Python, on one core, then sets the pace.

Seeds were first sent as `VALUES`, in pieces that fit a script, through a staging table. Each 512 KiB took 3 s. They are now one uploaded
frame of text, which the engine casts. That also removed the pieces, the staging table and the quoting.

| Rows, of six columns | `VALUES`, one run | A frame, three runs | dbt-duckdb, three runs |
|---|---|---|---|
| 1,000 | 0.7 s | 0.3 to 0.4 | 0.3 to 0.4 |
| 10,000 | 6.4 | 1.0 to 1.2 | 0.7 to 1.0 |
| 100,000 | 62 | 8.3 to 8.8 | 6.1 to 7.4 |

Most of the rest is dbt reading the file. All of these were taken on a machine with a load of 50 to 160 on 32 cores.

The first timings of the project were unfair. Under `taskset`, DuckDB started 32 threads on 8 cores. The benchmark now tells it how many it has.

## What other people's tests found

The basic and incremental suites, 36 cases, passed at the first try, and so taught nothing. One run of 129 cases of dbt's other suites, unadapted, had 29 failures.
They showed three faults of the adapter, which are mended:

- Under `--empty`, dbt's alias for a table clashed with the model's own.
- A snapshot whose `updated_at` is a date could not record a deletion, since a timestamp is never cut silently.
- `datediff` could not count microseconds.

The other failures expect what PostgreSQL or another warehouse does: its messages and names of types, `JSON`, a column's `DEFAULT`, dots in a name, dates like `09/01/2023`, the zone `-0`,
clones, or a `CASCADE` that drops views. Some need a later dbt, or a file or fixture that each adapter supplies.

Two projects were tried once, and are not in the tests:

- **jaffle-shop**, without its semantic layer and its demand for dbt 2. The engine refused `(cents / 100)::numeric`, rightly. With `100.0`, all 13 models, 27 tests and 3 unit tests passed.
- **dbt_utils' integration tests:** all 90 seeds, 56 of 57 models and 125 of 128 tests. One test wants `float` to have 64 bits. The other failures are the
  package's default `deduplicate`, which drops rows with a NULL. dbt does not look in an adapter for a package's macros, so
  the guide first gave three lines to copy, with which they pass. A note is no fix for lost rows, so the adapter now adds itself to that package's search order.
  dbt's own copies of `date_spine` and `generate_series` then serve for the package's too. That was tested with a stand-in, and not with the package's tests again.
