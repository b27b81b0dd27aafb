# How a data frame reaches the workers

**Problem.** `FROM df` gave "there is no table named df". The guide's remedy, a Parquet file, is on the client's disk, which a cluster cannot
read. ADBC's ingest was refused. Querying and storing are one problem: once a job can read a frame, storing it is `CREATE TABLE AS` or `INSERT`, which
already have rights, ids and one commit.

| Where the rows go | Why not |
|---|---|
| Into the plan, as constants | Plans go into the job log and to every worker, and may take 64 MiB |
| Into `--state`, and workers fetch them from the coordinator | It needs no shared place. But planners and slots hold no token, so each would need a new channel through its parent, and every rerun would load the coordinator |
| Straight into the new table, as Parquet | It serves no query, and would be a second writer, with its own casts and checks of constraints |
| **Into a store that workers can read, as the Arrow that came** | A cluster whose workers reach none of `--overflow`, `--warehouse` and `--state` needs `--uploads` |

Only the last was built, and the others were not measured. The coordinator cuts ADBC's stream by the messages' headers, and decodes
nothing. That matters: an upload of 0.5 MB with one long text in a dictionary was 1.5 GB of rows.

**No new guard and no new record.** The parts lie under `_reweave_overflow`, which scripts already cannot reach, and only a format that SQL
cannot name opens them. A secret folder name would have leaked through errors, which all users see. The folder is named after its user and job, so a successor
knows from its ledger what to keep, and the job log's format is unchanged.

**`create_append` needed a statement.** `CREATE TABLE IF NOT EXISTS` and then `INSERT` can leave an empty table. Choosing between `CREATE` and `INSERT` in the client changes the
script between two tries of one id. `CREATE OR APPEND TABLE` takes the path of `CREATE OR REPLACE`.

**The rows count as part of the script**, unlike a file's. Otherwise a loop that reuses one id would be told that each of its frames had been stored.

## What we had wrong

- We took the end of a gRPC stream for the client's word that it is whole. `tonic`'s decoder reports a cancel as an ordinary end.
- Python was to slice the frame. But a slice of `string_view`, as Polars has, carries all its buffers. So the program cuts it, with the code that workers use.
- pandas leaves the least 64-bit number under a `NaT`, which our check took for an infinite time. Polars exports a column of objects as their addresses, which came back as bytes.
- ADBC's driver sends its command with the first batch, so for a table without batches the server never learns the name. It cannot send a batch of over 16 MiB either.

## Measured

`benchmarks/run frames`: seven columns, 16 workers, on 32 cores at a load of about 80. Seconds, in three runs.

| | 1,000 rows | 10 million rows, 571 MiB |
|---|---|---|
| A `GROUP BY`, on a cluster | 0.04 to 0.06 | 1.03 to 1.56 |
| The same without a cluster | 0.08 to 0.24 | 1.13 to 1.74 |
| DuckDB, which reads the frame in place | 0.01 | 0.06 to 0.11 |
| `upload` | 0.05 to 0.20 | 1.28 to 1.74 |
| ADBC's ingest | 0.05 to 0.18 | 1.52 to 1.95 |
| `deltalake` | 0.01 to 0.02 | 1.26 to 1.85 |

So storing a large frame costs what it does in `deltalake`. Querying one costs some 20 times DuckDB's time, since it is copied and synced first.
Twelve uploads of 96 MB at once, and then twelve ingests, took the coordinator from 39 MB to a peak of 218 MB.
