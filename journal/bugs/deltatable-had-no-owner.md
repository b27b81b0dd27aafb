# A table that was registered `USING DELTATABLE` had no owner

**Showed** when any user deleted its rows. An id also committed twice once such a table had been renamed.

**Cause.** The parser compared the format with the word `delta`, and the reader knew two spellings. So the entry was stored as one of plain
files.

**Fix.** Both ask `Format::from_str`. Entries that were stored the old way are guarded [if they are an admin's](an-old-registration-stopped-others-exports.md).

**Cost.** None.

**Tests.** `test_a_table_that_is_registered_using_deltatable_has_its_owner` and
`test_an_id_commits_once_although_a_table_registered_using_deltatable_is_renamed`.

**Found by** independent testing of the warehouse's names and of the core, at 31fb1c37.
