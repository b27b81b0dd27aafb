# An `UPDATE` held all its wide values at once

**Showed.** Giving 8,000 narrow rows a text of 64 kB each ran out of 512 MiB, where a `COPY` of those rows did not.

**Cause.** All edits of one batch of the file were joined, and only the old rows' width limited that batch.

**Fix.** The batch is cut where its edits pass 4 MiB.

**Tests.** `test_an_update_may_fill_a_column_with_wide_values`, in `tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of the edits, at 31fb1c37.
