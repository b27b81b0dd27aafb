# A view was missing while dbt made a table of it

**Found** by the testing of the clients, before 31fb1c37.

**Showed** when dbt failed between its `DROP` and its `RENAME`. The name was gone until a retry.

**Cause.** No statement put a table in a view's place, or the reverse.

**Fix.** `RENAME TO u REPLACE VIEW` (or `TABLE`) does both in one commit to the catalog. Letting `CREATE OR REPLACE` cross kinds needs no new words, but a slip
in a view's name would then drop a table.

**Cost.** For a change of kind, the adapter needs a coordinator that knows those words.

**Tests.** `test_a_view_that_becomes_a_table_is_never_missing`, `test_a_rename_replaces_only_the_kind_that_it_names_and_only_its_users_own`.
