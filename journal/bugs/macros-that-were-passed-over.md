# A macro read the caller's column, or was not called

**Showed.** A parameter named `user` was the caller's column `user`. A macro named `floor`, `trim` or `substr` was never called.
`WITHIN GROUP` and `IGNORE NULLS` after a macro's call were dropped.

**Cause.** The parser makes a call of the word `user`, and something else than a call of `floor(x)`.

**Fix.** A macro's body has its names gathered as a query's are. A name that the parser does not read as a call is refused, and so
are those clauses.

**Cost.** Those refusals.

**Tests.** `test_macros` and `test_what_is_refused_says_why` in `tests/sql/test_functions.py`.

**Found by** reviewing and testing the engine after 63ed452.
