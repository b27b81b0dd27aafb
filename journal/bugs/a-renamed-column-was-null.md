# A column that was renamed outright was NULL

**Showed.** `kg` was declared, and newer files called it `weight`. Its sum left those files out.

**Cause.** A column that a file lacks is NULL, and only a name that was nearly the same raised a doubt.

**Fix.** The plan holds the names of the sampled files. A file that lacks a column which the query needs is refused if it has an undeclared one of the same kind, that no
sampled file has beside the old name. A column that was only added or dropped leaves no such pair. Going by position was passed over, since a rename may move a column.
For JSON the first 100 lines stood for a file's schema. That [refused sound tables](sound-files-passed-for-renamed.md), and was undone.

**Still open.** If no sampled file has the old name, there is only a note. Those are the bytes of an old day that is read after its declaration gained a column, which must give NULL
(`test_a_column_that_all_files_have_renamed_is_not_null`). JSON is not checked.

**Cost.** Where one column was dropped and another of its kind added, both must be declared.

**Tests.** `tests/input/test_renamed_columns.py`.

**Found by** [checking the readers' notes](../what-the-readers-notes-became.md). It was a known issue of 31fb1c37.
