# A blank id stopped every merge

**Showed.** After a file of ids with one `""`, a `MERGE` on that column failed for `'guest' = 'guest'`.

**Cause.** The blank made amounts of the ids, and the column gained that note.

**Fix.** A sample of bare digits adds no note. Where true amounts join a column of ids, a word still equals itself.

**Cost.** Whole amounts in a declared `TEXT` column go by the alphabet, as in 31fb1c37.

**Tests.** `test_one_blank_id_does_not_stop_every_later_merge`, `test_what_a_text_column_is_declared_for_stays_ordinary_text`, `test_a_word_among_ids_meets_itself_after_an_amount_was_added` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
