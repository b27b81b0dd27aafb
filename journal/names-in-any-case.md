# Names in any case

**The problem.** Under the header `City,Amount`, `sum(Amount)` was refused, since a name without quotes is lower-cased. DuckDB and Spark answer.

| Option | Why not, or why |
|---|---|
| Lower-case the headers as they are read | It breaks every `"Amount"` that users have written, and renames the columns of their outputs |
| Keep the case of names without quotes | `amount` would still be refused, and `AS Total ... ORDER BY total` would change |
| **Try other cases when the lower-case name is not there** | Chosen. We already bind every name ourselves, so it is one function, `name_among` |

Lower case comes before the spelling as written. With both `amount` and `"Amount"`, a bare `Amount` has always meant the first.

The hard case is `SELECT upper(City) AS City ... GROUP BY City`. With a lower-case header the key is the input's column, as in DuckDB. But
`upper("City") AS city ... GROUP BY city` ran before, and grouped by the alias. Letting either always win gives a wrong answer to the other. So a
name keeps its meaning within a `SELECT`: once it has found the column in another case, which was an error before, it counts as that column's name.

A struct's fields are found while planning, when quotes are gone, so `s."name"` finds `Name` too. `NATURAL JOIN` and `UNION BY NAME` write no
name, and still refuse two that differ in case.
