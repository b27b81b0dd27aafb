# A condition left its clause of a `MERGE`

**Showed.** A user who might only insert overwrote rows, by a `MERGE` whose one clause was an `INSERT`.

**Cause.** The end of a condition was found by counting brackets, and its tokens were pasted into a `CASE`. `OPERATOR(()` has a bracket that the
parser does not count, so the condition could close that `CASE`.

**Fix.** The parser finds the end of each expression, and the query is [built from trees](../edits-as-plans.md).

**Tests.** `test_a_merge_with_only_the_insert_grant_changes_no_row`, in `tests/sharing/test_rights.py`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
