# A name in another case hides the note of an export

**Showed.** An export notes that its column `Day` is text that looks like dates. If an earlier file of the folder spells it `day`, `max(day)` is not refused,
and gives 25/01/2027 in place of 03/02/2027.

**Cause.** By reading only: `columnar::infer` keeps the note's own spelling in its path, whereas columns match in any case.

**Still open.** No fix has been tried, for lack of time. The one to try is to give the note the table's spelling.

**Tests.** `test_the_note_of_an_export_holds_if_another_file_spells_the_column_in_another_case`, in `tests/input/test_guesses.py`, is expected to fail.

**Found by** independent testing of the readers, at 9e588818.
