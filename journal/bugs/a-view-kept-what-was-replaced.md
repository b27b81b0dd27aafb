# A view kept a function that had been replaced

**Showed.** After `CREATE OR REPLACE FUNCTION`, the views and functions that called it gave the old answers. After
`CREATE OR REPLACE` of a table or a view, the views over it were refused. DuckDB and PostgreSQL use the new one.

**Cause.** A statement saw only the declarations before it, so that nothing could loop.

**Fix.** A name means its latest declaration in the same script, or in the catalog for the catalog's own. A declaration's own
name still means the one that it replaces. Planning keeps the list of open views and macros, and refuses a loop. Searching the
declarations for loops beforehand would not do, since DataFusion also plans a view whose name a `WITH` query hides.

**Cost.** A script that relied on the old function gives another answer.

**Tests.** `test_a_view_never_reads_a_table_that_has_been_replaced` and the two after it in `tests/sql/test_names.py`, and
`test_macros` in `tests/sql/test_functions.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
