# A large result on its way to the client

Ten million rows of seven columns are 571 MiB of Arrow. Printing them as CSV took 5.7 times as long as in DuckDB, and as JSON 10 times
(`benchmarks/run results`, 16 workers). The job itself ended after 0.5 s. The rest was one thread in the client, which decoded, formatted and wrote each batch in turn.

All times here are seconds, on a machine under a load of 50 to 130. So only the large differences mean anything.

| Change | Arrow | CSV | JSON | ADBC |
|---|---|---|---|---|
| Before | 1.1 to 1.7 | 4.9 to 6.4 | 9.2 to 10.7 | 0.9 to 1.8 |
| Decode and format on up to 16 threads, and write in order | 1.2 to 1.5 | 1.3 to 3.1 | 1.5 to 4.1 | |
| Make room for a whole answer before reading it. Growing it had been a fifth of the client's samples | 0.8 to 1.5 | No change | No change | |
| In Flight, decode without a copy, and read ahead on another task. **Dropped** | | | | 0.9 to 2.2, and the same CPU |
| DuckDB | 0.3 to 0.6 | 0.6 to 1.7 | 0.8 to 2.1 | 0.3 to 0.5 |

Batches are formatted side by side, and not whole parts. A part of 4 MiB that has one Boolean column is 190 MB of text.

**The target of 1.2 times DuckDB is missed**, and for Arrow this design cannot reach it. On a quiet machine DuckDB needs only 0.2 s, and we take 6 times that. The job alone takes longer than all of DuckDB's work, and its rows are
in `--state` before the first is fetched, so that they outlive the workers and the coordinator. The fetch then costs about as much again. Handing out parts while the job
runs would hide that. But a client could then have rows of a query that fails later, or of an attempt that does not count. We did not build it.
