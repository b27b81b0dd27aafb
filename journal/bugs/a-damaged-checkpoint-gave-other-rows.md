# A damaged checkpoint gave other rows

**Showed.** A flipped bit in a checkpoint's bounds hid a file's rows from a filter.

**Cause.** The library writes a checkpoint without any checksum.

**Fix.** Ours now have a hash of all their other bytes in a gap before the footer, and each is checked as it is downloaded. Readers of Parquet go by offsets, and pass over the gap.
A `VACUUM` that rewrites a checkpoint seals it anew, in the padding that it adds anyway.

| Option | Against |
|---|---|
| Checksums of pages | They leave out the footer, whose statistics let the library skip a checkpoint's row groups |
| A hash in `_last_checkpoint`, or in a file beside it | It is a second write, and is stale once another program writes that checkpoint again |

**Cost.** 19 bytes, one copy of the file as it is written, and a hash as it is read.

**What is left.** A checkpoint of another program or of an earlier release has no seal, and with other bounds it is a sound file.

**Tests.** `test_a_flipped_bit_in_a_checkpoint_of_ours_gives_an_error_or_the_right_rows`.

**Found** with [the same fault in a commit](a-damaged-commit-gave-other-rows.md).
