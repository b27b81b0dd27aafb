# An outage took rows from `information_schema.columns`

**Showed** while a bucket answered 500. The query exited with 0, without the columns of a registered CSV table or of a view. So with a table
that a script or `--catalog` declares.

**Cause.** Every error was taken for a broken table, except for a named Delta table's.

**Fix.** One function, `unless_broken`, tells the two apart for all of them. An outage is waited out, or fails the query.

**Cost.** A listing of all columns now needs every store that it names.

**Tests.** `test_an_outage_of_a_store_takes_no_rows_from_information_schema`, and its neighbours in
`tests/warehouse/test_faulty_definitions.py`.

**Found by** independent testing of clients' records and of the warehouse's names, at 31fb1c37.
