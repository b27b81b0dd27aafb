# Sound files were refused as having renamed a column

**Showed.** JSON with one kind of event in each file was refused. So were old Parquet files with pandas' `__index_level_0__`, once a number was added.

**Cause.** Both fit [the rule for renames](a-renamed-column-was-null.md).

**Fix.** The rule is undone for JSON, where two kinds of events have the very bytes of a rename, and are far more common. pandas' index is no new name.

**Cost.** A JSON key that was renamed outright is NULL again (`test_a_renamed_json_key_is_noticed`).

The check also saw whole columns, so a struct's field that the query did not use could fail it, and so could an unused declared column of a Delta table. A scan's plan now names the unused
fields, and a Delta table's misspelling fails the task that reads it, and no longer the job's preparation. It went by the declared kind too, and so missed a rename of text that is
declared as a number. The sampled kinds now count as well.

**Tests.** `tests/input/test_renamed_columns.py`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
