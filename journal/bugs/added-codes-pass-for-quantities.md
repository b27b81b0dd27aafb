# Added codes pass for quantities

**Showed.** Once a file with `20GP`, `20RF` and `40HC` is loaded into a `TEXT` column, sorts and `max` of that column fail. 31fb1c37 answered.

**Cause.** They have the form of `20 g`, `20 kg` and `40 t`, whose order the alphabet gets wrong, so the column gains a note.

**Fix.** Texts of one width that are a number and two capitals are codes, unless some pair of capitals is in a list of units, as `GB`, `KG` and `PM` are.

To spare every sample whose numbers have one width would let `DELETE ... WHERE weight < '50 g'` take `10 kg`. So would undoing the note.

**Cost.** Two units that are both missing from the list go by the alphabet. Codes of other forms, or among which one is a unit, as in `20FT`, still need `CAST(code AS VARCHAR)`.

**Tests.** `test_codes_like_quantities_that_are_added_to_a_text_column_can_be_sorted`, `test_added_quantities_that_look_like_such_codes_do_not_go_by_the_alphabet`.

**Later.** Independent testing of that fix found sizes that the list lacked, as `50KO` beside `10GO`, and `50KI` beside `10GI`. They were added.

**Found by** independent testing of SQL and files, at 5706267c.
