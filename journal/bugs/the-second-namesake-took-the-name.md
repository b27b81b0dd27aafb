# Of two columns with one name, an outer query read the second

**Showed.** `SELECT v FROM (SELECT v, -v AS v FROM t)` gave the negated values, where DuckDB gives the first column. It
had been refused until names were bound. `SELECT *, -v AS v` was refused, and so was `sum(v) AS v ... HAVING v > 5`.
`SELECT COUNT(*) ... ORDER BY count(*)` named its column `count(Int64(1)) AS count(*)`. An EXCEPT of two joins' `*` was
newly refused. `SELECT unnest(a_struct), v ... ORDER BY 2` sorted by `v`, and not by the second column.
`sum(v) AS v ... UNION ... ORDER BY sum(v)` failed its job.

**Cause.** Aliases and stars claimed their names first, so a plain column before them was the one to be numbered. Keys
were compared with items in the case in which they were written. DataFusion counts an unnested struct as one column.

**Fix.** `fixes/duplicate_names.rs` gives out names from left to right, and writes out a `*` that has to give way. Within
the same SELECT, ORDER BY still takes the alias. In HAVING, a name that would be an error as the input's column means
the aggregate of that alias. Binding writes calls and casts in one way. The sides of an EXCEPT become subqueries where
their names repeat. An aggregate after a UNION means the branches' item. A position after an unnested struct is refused.

At first a `*` gave way only to another value. So in `SELECT k, *` the first `k` became `k_1`, and `USING (k)` or `EXCLUDE (k)` dropped the wrong
column. Two stars that overlap were refused. Now it gives way to the same column too.

**Cost.** The columns of `SELECT k, *` are now `k, ..., k_1`, also in a table that a `COPY` writes. An aggregate without an alias is named as it was written if it is sorted by, now also where the key has another
case.

**Tests.** `test_the_first_of_two_namesakes_keeps_the_name` and the tests after it in `tests/sql/test_names.py`, and
`test_a_column_that_a_later_star_shows_again_keeps_its_name`.

**Found by** the testing of SQL, as far as `SELECT k, *` goes.
How the first case was found was not recorded.
