# A double rounded a decimal on its way into a table

**Showed.** `INSERT INTO ledger SELECT amount FROM a UNION ALL SELECT rate FROM b` stored 123456789012345678.91 as 123456789012345680.00. So did a `CASE`, `coalesce`, a list, a struct and a subquery's `VALUES`.

**Cause.** The two met as doubles before the writer's checked cast, which then saw no loss.

**Fix.** Coercion puts a check round each decimal that it makes a double of a result. The check fails for a value of over 15 digits. It is taken out again, unless the statement gives a float to a decimal or an integer column.
Only the destination shows that, so such a write is planned twice.

| Option | Against |
|---|---|
| Check in every query | DuckDB and PostgreSQL round, and a `DOUBLE` column takes any decimal |
| Cast each branch to the column's type | It would store the digits, but only where the union or the `CASE` is the last step. A `max` or a `DISTINCT` in between has compared doubles |
| Check only the decimals that reach that column | It needs a lineage through every operator, and one that it misses is a silent loss |

**Cost.** Such a write also fails for a long decimal that meets a double on its way to another column.
The tester of that fix found the same in a filter, in an order and under a `round`. It stays, since sparing those needs the lineage (`test_a_write_is_not_refused_for_digits_that_it_does_not_store`).

**What is left.** Arithmetic with a double, text beside one, and a double that the script casts to a decimal are rounded as in a query.

**Tests.** `tests/warehouse/test_stored_digits.py`.

**Found** with [the same fault in an `INSERT`'s own `VALUES`](a-double-rounded-the-other-rows-of-an-insert.md).
