# An inequality across a cross join failed on rows that a later join excludes

**Showed.** `FROM high, raw, good WHERE raw.id = good.id AND amount::INT < high.n` failed on an "n/a" in a row that `good` lacks. Since a left
join is made with one side of a cross join alone, one between them no longer prevented that.

**Cause.** In `rules/filters.rs`, a condition that may fail becomes the ON of two tables that have no key, whatever tables follow.

**What failed.** Letting it wait for the last table ended the failure. But a range join cannot use the lenient copy that goes in its place, so
`x BETWEEN lo AND lo + 5` over 60,000 rows a side took 8 s for 0.15 s, and would grow with the square. That was undone.

**Fix.** The tables that have a key with either side are joined to it first, as they were already for an equality that may fail.

**Cost.** Such a range join comes after those joins, even where it would have left them fewer rows.

**Test.** `test_an_inequality_of_a_cross_join_does_not_fail_on_rows_that_a_later_join_excludes` in `tests/sql/test_excluded_rows.py`.

**Found by** reading the optimizer.
