# PostgreSQL's protocol, in place of Arrow's JDBC driver

## The problem

Eight open bugs had one cause: Arrow's JDBC driver sends nothing for `setSchema`, `rollback()` or the cancel of a write, and converts each bound value to the one type that the server asks for.
[A server that only recorded](what-drivers-lose.md) showed that no server could make up for it. One of them lost data: a `DELETE` after `setSchema("staging")` emptied `public`'s table.

| Option | Of ten cases, right or rightly refused | Verdict |
|---|---|---|
| Arrow's driver, 18.3 or 19.0 | 0 | Refused now |
| A wrapper of our own round it, 56 lines | 10 | One more language and artifact, and only for Java |
| PostgreSQL's driver, tried on PostgreSQL | 9. It keeps `setReadOnly` to itself under autocommit | Taken. `readOnlyMode=always` mends the tenth, and psql and psycopg come with it |
| The crate `datafusion-postgres` | Not counted. Its `rollback()` kept the row, and `setSchema` changed nothing | It pretends |

The server cannot tell Arrow's JDBC driver from other Flight clients in Java, so all of those are refused.

## Decisions

**The library gives the messages, and the conversation is ours.** PostgreSQL makes all messages up to a Sync one transaction, so a write may run only if a Sync comes next. `pgwire`'s handlers get one message at a time, and could
have refused only the second write of a batch, after the first had committed. Its server also admits messages of 1 GiB, and its decoder replaces bytes that are not UTF-8. A client that sends a Flush may be waiting for us, so
we wait 2 s for its Sync and then refuse.

**The search path is written into the statement.** The other way was to carry it in the submission, the prepared script, the job's hash and each stored view. Written out once in a planner process, it needs none of those, and a view
keeps its tables as in PostgreSQL. Our own parsers keep no positions, so the name of a statement's table is found by giving each word of that spelling a trial schema, and parsing again. Temporary views are in `pg_temp`. In `public`, as the shell has them,
`public.t` would have meant the view.

**`pg_catalog` is real tables, and DataFusion runs the queries in a planner process.** Matching a driver's texts would break with its next release. Jobs would need workers. The coordinator's own process has no limits of memory or time.
We logged what the JDBC driver 42.7.8 sends to PostgreSQL 15 for every method of `DatabaseMetaData`. Those for keys, indexes and procedures use much that DataFusion lacks, such as `_pg_expandarray`, but each joins a table that is always empty here. So one rule answers
them all: a SELECT that needs a row of an empty table, and does not aggregate, has no rows. Its columns are then all text, which PostgreSQL's are not.

**Java's zone is accepted with a warning, and `SET TIME ZONE` is refused.** The driver cannot be told not to send it, so a refusal would keep out every machine outside UTC. It sends dates and times as text without a type, with an offset. An instant needs that
offset, and a plain time must ignore it, so the statement is described first to learn which is meant. Where it does not tell, we refuse. PostgreSQL cuts a timestamp that is compared with a date, and we do not.

**A query starts when its portal is described.** Its job tells the columns, so it is planned once.

**A time finer than a microsecond is an error.** Text could carry nine digits, but the JDBC driver turns to binary after five runs of a statement, so that would have worked five times.

## Speed

These are rough. The build had little optimization of our own crates, and the machine had a load of 55 on 32 cores. The two servers were asked in turn, through libpq on loopback.

| | Reweave, with two workers | Beside it |
|---|---|---|
| A million rows of five columns, as text, seven runs | 1.09 to 1.39 s, median 1.22 | PostgreSQL 15: 0.83 to 1.33 s, median 1.12 |
| The CPU time of the process that sends them | 0.53 to 0.64 s | 0.71 to 0.93 s |
| `SELECT 1`, the median of 60 | 88 ms | Flight SQL through ADBC: 122 ms |
| The same with a bound text | 97 ms | 126 ms |

So a small query costs no more than over Flight SQL. The million rows took a tenth longer than from PostgreSQL. Unlike PostgreSQL's, they wait for the whole query first.

A second reader timed it again, in turns, on the same crowded machine. Each server had a stored table of two integers, a double, 32 letters and a timestamp, and one run to warm up. Reweave had two workers of one slot.

| Build | Load | A million rows as text, s: ours, PostgreSQL's | In binary | `SELECT 1`, median of 30, ms: this protocol, Flight SQL |
|---|---|---|---|---|
| Optimized | 77 | 1.39, 0.96 | 1.06, 0.92 | 73, 95 |
| | 75 | 0.93, 0.79 | 0.84, 0.62 | 27, 44 |
| | 78 | 0.86, 0.82 | 1.08, 0.81 | 50, 63 |
| Little optimized | 114 | 1.80, 0.99 | 0.94, 0.67 | 50, 75 |
| | 117 | 1.39, 1.00 | 1.25, 0.79 | 51, 72 |
| | 120 | 1.00, 0.90 | 1.41, 0.78 | 73, 106 |

**The goal of a million rows as fast as from PostgreSQL is not met.** The optimized build was slower in all six pairs, by 5 to 45%. A quiet machine has not been tried.

## What a second reader found

About 300 statements went through psycopg and the JDBC driver. No write hit another table than the search path names, and none ran where a rollback should undo it.
Four connections raced 311 inserts against a cancel or a timeout: 151 were reported as successes and are there once, and 160 as cancelled and are not there. Ten coordinators were killed or stopped during an insert.
Each client saw a broken connection, and `status` of the notice's id did not contradict the table.

| Found | Now |
|---|---|
| Outside UTC, a time that Java binds was compared wrongly with a `CASE` or a `UNION` whose first branch has another type | Its type is taken after coercion |
| A statement that has no plan without its values lost its casts, and was refused with the advice to add them | Casts to dates and times are read from the text |
| psycopg's text `2027-01-05T09:00:00Z` was refused where no type is implied | Only Java's spelling is |
| A scalar subquery of `pg_catalog` with several values gave the greatest | It fails |
| `BEGIN READ ONLY; COMMIT` refused a write later in the same text | It does not |
| A UUID that was bound as text kept its client's spelling | It has dashes |
| A query that `pg_catalog` answers has DataFusion's arithmetic, so an overflow wraps round | Open |

## Wrong guesses

- That DataFusion takes a parameter's type from its `CAST`. It does not, so the advice in our own error did not work until the description did that.
- That a cancel's connection can just be closed. Under TLS, libpq calls the cancel failed unless the end is announced.
- That Arrow reads an interval as clients write it. It has no `0:00:05`, and takes a bare number for months.
- That a view's column may be listed as NOT NULL. PostgreSQL never says so, which the comparison with it showed.
