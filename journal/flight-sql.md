# Flight SQL and the shell

**Problem.** Analysts need Python and BI tools. Ballista dropped its Flight SQL server when it had become mostly stubs,
so each call here is one that a real driver makes in a test.

**No state between calls.** A prepared statement's handle holds its text and its latest values, and a ticket is a job
id. The alternative, a table of sessions, needs expiry, a limit, and a place in the job log. The cost: a connection
cannot remember `CREATE VIEW`. The shell does that on its own side.

**`GetFlightInfo` returns at once, and `DoGet` waits.** Both drivers cancel by dropping the call that they are in, so a
dropped `DoGet` cancels the job. The schema travels only in the stream, which saves listing a table's files again.

**A query that nobody waits for is cancelled after 10 s.** A dropped `DoGet` does not cover a client that never makes
one, or whose call dies with the coordinator. We considered starting the job only at `DoGet`, which needs no timer, but a
`COPY` whose count nobody fetches would then silently not run. A timer in the Flight server would be lost in a takeover.
So the job's ticket in the log says that it needs a waiter, and its driver does the watching.

**Our own messages, on `tonic` without its transport.** `arrow-flight` was the plan. It turns on features of `tower`
and `tokio-stream`, which lie under DataFusion, for a server and a client that we would not use: the coordinator has its
own listener. Its trait also answers `GetSchema` with "unimplemented". The messages that we need are a dozen small
structs. The price is that we build the answers about tables and the server ourselves. Likewise the shell edits with
`redox_liner`, since `rustyline` and `reedline` both change features of crates under DataFusion. They are better kept,
and swapping touches one file. We [later took](libraries-and-size.md) both `arrow-flight` and `rustyline`.

**What only the real drivers showed.**

- `md5` returns `Utf8View`, and the JDBC driver 18.3 could not prepare such a query. Views and dictionaries are now sent
  as plain types.
- With the 19 facts that seemed enough, 67 methods of JDBC's `DatabaseMetaData` threw `NullPointerException`. The test
  now calls every one that takes no arguments.
- A bound text that held `${x}` was taken for a script's parameter.
- The JDBC driver sends nothing for a cancel that comes before it has queued its `DoGet`, and then carries on. No server
  can tell, so the test cancels as soon as the driver waits, and no sooner.

**A refusal is a gRPC status.** Once, on a busy machine, a caller without a token got "internal error". We suspected the
new ingestion, but the build before it did the same. The check of tokens answered every protocol with HTTP 401 and a JSON
body. gRPC's C++ client takes such a body's end for a broken stream, and fails the writes that it still has pending. So only
the calls that stream to the server were hit: `Handshake`, `DoPut` and `DoExchange`. A loop below is 18 refused calls from
pyarrow 27 on a new connection, with 16 clients at once on an overloaded machine.

| Refusal | Loops | Wrong errors | Clients that aborted |
|---|---|---|---|
| HTTP 401 with a body | 14,500, in the clients that lived | 84 | 3 of 32 |
| A status in one frame of headers (chosen) | 96,000 | 0 | 0 of 192 |
| The same, after waiting for the call's first bytes | 32,000 | 0 | 0 of 64 |

We guessed that the wait was needed, since Arrow's login reports a failed write before it reads the status. It gained
nothing, and would have let strangers hold calls open. No body is read.
