# A `DELETE` took rows that were appended as it started

**Showed.** One client inserted rows while another repeated `DELETE FROM t WHERE id NOT IN (SELECT max(id) FROM t GROUP BY parcel)`, which should have
matched none. Of 193 confirmed rows, 19 were lost.

**Cause.** Each use of a table loaded its log by itself, and the target came last. So it had rows that the subquery lacked. The commit then excused
their append as one that the edit had not seen.

**Fix.** All pins of a statement share one [moment](../one-version-of-each-table.md).

**Cost.** If a table changes between two of its pins, its log is loaded once more.

**Tests.** `test_a_delete_of_duplicates_keeps_the_rows_that_are_appended_as_it_starts` and
`test_an_edit_sees_one_version_of_a_table_that_it_names_in_two_ways`, in `tests/warehouse/test_edit_meaning.py`. `tests/warehouse/test_isolation.py`
runs pairs of statements at once.

**Found by** independent testing of the edits, at 31fb1c37.
