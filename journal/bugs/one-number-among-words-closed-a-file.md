# One number among words closed a file of semicolons

**Showed.** One `1.500` among a thousand of `ok` and `late` failed even queries of other columns.

**Cause.** [The wider check of points](points-escaped-their-check.md) compared the count of numbers with that of distinct words.

**Fix.** Words count as often as they come. Those such as `NA`, and the commonest of the others, still count once, since they may stand for NULL. Counting all
would have let `1.500` pass in a column that is mostly `k.A.`.

**Cost.** Beside a single word, however often it comes, `1.500` still takes an option if the column has another number. Alone among many words, or among many of two or more, it is text, which a cast makes 1.5.

**Tests.** `test_one_number_among_a_thousand_words_does_not_close_a_file_of_semicolons`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 9e588818.
