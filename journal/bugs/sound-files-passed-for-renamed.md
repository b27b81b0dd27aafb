# Sound files were refused as having renamed a column

**Showed.** JSON with one kind of event in each file was refused. So were old Parquet files with pandas' `__index_level_0__`, once a number was added.

**Cause.** Both fit [the rule for renames](a-renamed-column-was-null.md).

**Fix.** The rule is undone for JSON, where two kinds of events have the very bytes of a rename, and are far more common. pandas' index is no new name.

**Cost.** A JSON key that was renamed outright is NULL again (`test_a_renamed_json_key_is_noticed`).

**Still open.** The check sees whole columns, so a struct's field that the query does not use can fail it (`test_a_changed_field_that_the_query_does_not_use_fails_nothing`).
It goes by the declared kind, so it misses a rename of text that is declared as a number (`test_a_renamed_column_is_noticed_if_its_declared_type_is_a_cast`).
The plan would have to hold the used fields and the sampled kinds. Neither was tried.

**Tests.** `test_a_column_that_nobody_renamed_is_null`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
