# A quote hid a cleared input from a retry's check

**Found by** the tester of that fix: [each statement of a retry is checked](a-retry-read-what-on-run-end-had-cleared.md).

**Showed.** `dbt retry` built an empty model from a source that `on-run-end` had emptied, if the source had a quoted alias without `AS`, or followed `E'it\'s'` or `$$it's$$`.

**Cause.** Names were sought in the statement's tokens, joined by spaces. A doubled quote in a name made two tokens, so `"inbox" "i"` was taken for one name. And an odd quote in a text began another text, which swallowed names.

**Fix.** A quoted name is one token, and texts with other quotes than the plain ones are blanked before names are sought. That also mends the target of `DELETE FROM "t" "alias"`, and the check that a view does not read itself.

**Cost.** A hook with a doubled quote in a name gets another job id. Do not upgrade the adapter between such a run and its retry.

**Tests.** The models `aliased`, `escaped` and `dollars` of `test_no_statement_of_a_retry_reads_what_on_run_end_has_cleared`.
