# Edits are built as plans, not as text

**The problem.** A `MERGE` became one `SELECT`, pasted together from its tokens. A `SELECT` list cannot use its own items, so each value repeated the
whole choice of the clause. [The copies disagreed](bugs/a-merge-chose-a-clause-several-times.md), and [a condition could leave its clause](bugs/a-condition-left-its-clause-of-a-merge.md).

| Option | Why not, or why |
|---|---|
| Refuse a subquery that may vary in a `WHEN` | Any `LIMIT` or sum of doubles may, and the pasting would stay |
| Choose the clause in a subquery | That hides the names of the two tables from the values |
| Choose it in a `LATERAL` subquery | It would have to be turned into a join, with subqueries inside it |
| **Plan a flat list, and take it apart** | Chosen, and the only one built |

Each condition and value is parsed by itself and becomes one item, so it is named and typed as in any query. The planned items are then arranged in two
projections: the first chooses the clause, and the second computes values under guards that test that column. The edits' columns are numbered as before,
since the job log holds clauses that refer to them.
