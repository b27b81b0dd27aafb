# A flipped bit in a Parquet footer's statistics skipped rows that matched

**Showed.** With one bit of a greatest value flipped, `WHERE v >= 900` found none of its 100 rows.

**Cause.** The format has no checksum for the footer, and a row group is skipped on the word of its statistics.

**Fix.** For numbers, dates and times, most writers store each bound twice, once for old readers. `columnar/bounds.rs` compares the two,
which the library does not expose, and a column whose copies differ skips nothing in that file.

No complete fix is possible. Take a file whose `v` ends at 999 and whose bounds were damaged to 487, and a sound file with the same
layout whose `v` does end at 487. They differ only in the pages of `v`. A reader that skips the second without reading those pages
also skips the first, so it would have to give up skipping, which the guide promises. A page index is a third copy, but pyarrow and DuckDB write
none by default, and it would cost a request for each file that is skipped. A damaged name is worse: the file is then byte for
byte a valid file with another column, and reading all of it does not help. The same holds for a value in a page without a checksum.

**Cost.** Each footer is walked a second time.

**Tests.** `test_statistics_that_differ_from_their_copy_skip_no_rows` in `tests/test_exact_reading.py`.
`test_damaged_statistics_in_a_footer_cost_no_rows` damages both copies, and is expected to fail.
