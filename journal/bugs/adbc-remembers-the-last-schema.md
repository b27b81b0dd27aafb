# An ADBC cursor remembers the schema of its last ingest

**Found** by trying a lead from the testing of the clients, at 50d8d599.

**Shows** when an ingest without `db_schema_name` replaces the table of the schema that the one before had named. It is open.

**Cause.** The cursor sets that option only when it is given, and never clears it.

**Why no server can mend it.** The command has the same bytes as one that names the schema again, which must replace that table. `RESTORE` brings the rows back.

**Tests.** `test_an_ingest_without_a_schema_does_not_go_to_that_of_the_one_before` is expected to fail.
`test_adbc_sends_the_schema_of_its_last_ingest_again_exactly_as_if_it_had_been_given` shows the calls.
