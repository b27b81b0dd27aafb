# The shell did not store a view that followed a COPY

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as exit 0 from `reweave sql FILE`, with the old view still in place.

**Cause.** Declarations and queries in any order counted as a text that stores nothing.

**Fix.** As the guide says, only declarations and then queries do, or a file of only declarations. Two leads were mended with it: `$${` no longer hides the
semicolons after it, and an unknown command is an error, which stops a paste.

**Cost.** A view between two queries is now stored.

**Tests.** `test_the_shell_stores_a_view_that_follows_a_copy_in_a_file`, `test_the_shell_stores_a_view_between_two_queries_but_none_before_them`,
`test_the_shell_divides_statements_after_json_in_dollar_quotes`.
