# Exact numbers beside floats

`0.15` is a double that [becomes a decimal beside an amount](bugs/a-constant-made-a-double-of-an-amount.md). As a column of a view it did not, so moving a rate into a `WITH` changed the cents.
Only the last option was built, and it was [undone](bugs/a-rate-made-a-double-of-an-amount.md), since it broke programs that ran before. The others were judged by reading.

| Option | What follows |
|---|---|
| Every such constant is a decimal, as in DuckDB | `CREATE TABLE t AS SELECT 0.5` takes no 0.25 later, and exports of released jobs change their types |
| It is a decimal in every subquery | The same for `SELECT * FROM (VALUES ...)` |
| Refuse the product | An everyday query fails |
| Follow the column to its constants, where it meets an exact number | The rate itself is shown and stored as before. Only the product changes its type |

In that attempt, a product of over 15 digits would no longer fit the `DOUBLE` column that the same script had made. So where a decimal goes to such a column, the query is typed again with
rates as doubles, and what is a double then is rounded to one. Letting the writer round every decimal would have broken "stored exactly, or fails".

A `WITH` query that is computed once is planned behind an empty table, which would hide its constants. Its rates are marked there with their digits.
