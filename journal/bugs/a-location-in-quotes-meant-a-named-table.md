# A location in quotes meant a named table

**Showed.** `COPY ... TO 'daily'` wrote a folder, and `DELETE FROM 'daily'` then emptied the warehouse's table of that name. `FROM 'daily'` read that
table too.

**Cause.** A path was told from a name by a dot or a slash. The kind of quote was lost before that.

**Fix.** A job refuses such a name, whether it reads or writes. Taking it for the folder would have silently moved the scripts that meant the table.
Views that are already stored, and those of `--catalog`, keep their meaning.

**Tests.** `test_a_delete_from_a_location_in_quotes_spares_the_named_table`, in `tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of the edits, at 31fb1c37.
