# Clauses were parsed and then ignored

**Showed.** `WITH (version = 0)` read the newest version. DEFAULT, GENERATED, COLLATE, STRICT and a function's schema
did nothing. A UNION under WITH RECURSIVE lost its ORDER BY and LIMIT. `x ISNULL` was `x`, `d + 1 month` added a day,
and `interval - 1` was a literal.

**Cause.** The parser accepts many dialects, DataFusion reads the fields that it knows, and we refused only those that
we had met.

**Fix.** `fixes/ignored_clauses.rs` takes each query, SELECT, table, alias and declaration apart without `..`, and
refuses what is not obeyed. `fixes/recursive_clauses.rs` keeps the clauses of a UNION that does not recur, and refuses
those of one that does. Operators and units that the parser takes for aliases are refused.

A later reading of calls and joins found more. A call that we respell lost its named arguments, so `log(100, base => 2)`
was 2. The parser dropped the side of `trim(LEADING text, 'x')`, and took the `ANY` of `ANY JOIN` for an alias, as it did text
that goes on in the quotes of the next line. These are refused too.

**Cost.** Some scripts that ran are refused, such as a table declared with a CHECK.

**Tests.** `test_what_is_parsed_and_not_obeyed_is_refused`,
`test_the_clauses_of_a_recursive_union_are_refused_and_not_dropped` and `test_a_column_may_be_named_interval` in
`tests/sql/test_names.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
