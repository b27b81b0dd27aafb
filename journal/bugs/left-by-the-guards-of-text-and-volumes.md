# What the testers of fixes left open

Each group of fixes went to a new tester. Most of their finds were mended, and have their places in those fixes' pages. These were not, for lack of time, and none had an attempt.

| Showed | Cause | Found by | Test |
|---|---|---|---|
| Declared text dates go by the alphabet in `replace_where`, and beside `'today'` | The check sees only an edit's condition, and only bounds that look like values | The tester of the fixes to SQL | `tests/input/test_text_bounds.py` |
| An edit by a range of declared text reads every file. The fix caused that | The check hides the column from the files' statistics | The same | The same |
| Equal constants are one key of a `ROLLUP`, and `%T %p` gives NULL | Not traced | The same | `tests/sql/test_open_answers.py` |
| A bound text with an offset is refused inside `coalesce`. The fix caused that | A parameter without a type may not hold an offset, and this one gets none | The tester of the fixes to drivers | The same |
| A removed warehouse is taken for an absent mount. The fix caused that | A failed statement makes the folder again before the old note is cleared | The tester of the fixes to storage | `tests/warehouse/test_absent_clones.py` |

[The dates](replace-where-took-declared-dates-by-the-alphabet.md), [the constants](equal-constants-were-one-key.md) and [the clock](a-whole-clock-beside-pm-gave-null.md) were mended later, and their pages name their tests. The three that a fix caused stay, since each refuses or slows where the old bug lost rows.

The same tester of storage cut a commit off just before its first newline, and it passed its seal, which was looked for only in a whole line. That is mended
(`test_a_commit_that_is_cut_off_at_the_end_of_its_seal_gives_an_error`).
