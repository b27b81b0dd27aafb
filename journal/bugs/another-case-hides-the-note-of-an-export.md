# A name in another case hid the note of an export

**Showed.** An export notes that its column `Day` is text that looks like dates. If an earlier file of the folder spells it `day`, `max(day)` is not refused,
and gives 25/01/2027 in place of 03/02/2027.

**Cause.** A note's path kept its own spelling, whereas columns match in any case.

**Fix.** A scan gives each stored note the table's spelling, for the fields of a struct too.

**Tests.** `test_the_note_of_an_export_holds_if_another_file_spells_the_column_in_another_case`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 9e588818.
