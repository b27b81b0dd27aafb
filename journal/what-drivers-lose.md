# What the drivers lose

**The problem.** Several wrong answers through JDBC and ADBC were put down to the drivers, and nobody had shown that no server could do better.

A server's one choice is the type that it asks for. So `tests/clients/test_driver_limits.py` has a recording server ask JDBC 18.3 for each of 26 types,
among them none, a union and a struct, and offers 12 values to each.

| Asked for | What arrives |
|---|---|
| An integer | 1, 1.0, 1.5 and the date 1970-01-02 are the same bytes |
| A double | 1, 1.0 and that date are the same, and so are 2^60 and 2^60 + 1 |
| A decimal | Only a `BigDecimal` of that very scale |
| Text | Only a `String` |
| A timestamp in any unit | A count of milliseconds |
| Nothing, NULL, a union or a struct | None of the values |

So no type takes both 1.5 and every id. For `id = ?` a double would mend `<> 1.5`, and make every lookup of an id above 2^53 an error. Ids are far more
common, so the integer stays. Asking for text everywhere would end all changed values, by refusing `setInt`.

One entry was ours after all: beside a `FLOAT` we asked for a `FLOAT`, and a double lost its digits. Arithmetic now asks for a double.

An ADBC cursor that is given no values makes the same calls, with the same data, as one that is given its last values again.

## Writes

The same file records these too.

| The program | The server gets |
|---|---|
| JDBC's `executeBatch()` with nothing added | The calls and bytes of a batch with the last values. Refusing a repeat would refuse two equal rows in turn |
| JDBC's `setAutoCommit(false)` and `rollback()` | Nothing |
| ADBC's `rollback()` | Nothing, from a server without transactions. `connect` warns of that, unless it has `autocommit=True` |
| pandas' `to_sql(if_exists="replace")` | A plain `DROP TABLE "t"`, before pandas has looked at the frame. If that cannot be converted, no other call follows |
| ADBC's ingest without a `db_schema_name`, after one with it | The command of an ingest that names that schema again |

Claiming transactions, in order to refuse ADBC's rollback, [was tried and does more harm](bugs/a-rollback-gives-no-error.md). A `DROP` is not held back until
an ingest follows, since a user's own would be confirmed and not done.
