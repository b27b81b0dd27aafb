# A flipped bit in a Parquet footer's statistics skipped rows that matched

**Showed.** With one bit of a greatest value flipped, `WHERE v >= 900` found none of its 100 rows.

**Cause.** The format has no checksum for the footer, and a row group is skipped on the word of its statistics.

**Fix.** For numbers, dates and times, most writers store each bound twice, once for old readers. `columnar/bounds.rs` compares the two,
which the library does not expose, and a column whose copies differ skips nothing in that file.

A flipped bit in a column's name made all its values NULL, as if the file lacked it. We had taken that for a valid file with another column,
but each row group repeats the names. The same walk now compares those, and the job fails, naming the file. Only names of one length are
compared, in any case, since damage keeps the length and writers may spell a path in their own way.

No complete fix is possible. Take a file whose `v` ends at 999 and whose bounds were damaged to 487, and a sound file with the same
layout whose `v` does end at 487. They differ only in the pages of `v`. A reader that skips the second without reading those pages
also skips the first, so it would have to give up skipping, which the guide promises. A page index is a third copy, but pyarrow and DuckDB write
none by default, and it would cost a request for each file that is skipped. Failing the job is no way out either, since nothing that is read tells the two
files apart. A damaged value in a page without a checksum is worse: the file is then a valid one, and reading all of it does not help.

Our own files now note a hash of their footer's statistics, under `reweave.seal`. If it does not fit, nothing is skipped in that file. Refusing it was passed over, since a program
that rewrites a file may keep its notes. The hash does not cover the page index, which the library encodes after the last moment to add a note, nor the types or the pages.

**Cost.** Each footer is walked a second time, and ours have about 35 bytes more.

**Tests.** `test_statistics_that_differ_from_their_copy_skip_no_rows` and
`test_a_flipped_bit_in_the_name_of_a_parquet_column_is_noticed` in `tests/input/test_exact_reading.py`.
In `tests/input/test_silent_misreadings.py`, `test_damaged_statistics_in_our_own_footer_cost_no_rows` passes, and
`test_damage_to_parquet_without_a_checksum_is_noticed` is expected to fail.

**Found by** checking this page's argument, as far as the names go.
How the first case was found was not recorded.
