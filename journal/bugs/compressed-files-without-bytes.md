# A compressed file without bytes passed for one without rows

**Showed.** A `.csv.gz` that a failed download had left at 0 bytes was read as no rows, and `replace_where` emptied the day.

**Cause.** An empty range was never given to a decompressor. On S3 the listing took any empty object of text for a folder's marker.

**Fix.** Such a gzip file fails the job that reads it. The listing asks S3 whether an empty object named `.gz` or `.zst` is a marker.

Some of the nightly job's zstd files are empty, and some encoders write no bytes for no input. So such a zstd file fails the job only if no
file of its partition has bytes. [The readers' notes](../what-the-readers-notes-became.md) has the reasons.

Where only the option `compression` tells, the first version refused every empty file in a folder, and so every flag such as `export.done`. The second
refused none. Now the listing goes by the name. An empty file is data if it is the location itself, has an ending of its format, or is named like a file with
bytes in its location: by its ending, or if it has none, by its whole name. Digits do not count. Any other is a flag, and is left out.

**Still open.** An empty `export.dat` with no other `.dat` beside it passes for a flag. It differs from `export.done` in nothing that the job knows
(`test_a_lone_file_without_bytes_is_truncated_whatever_its_name`).

**Cost.** One request for each such object on S3. Under that option, a flag that is named like the data, such as `done.csv`, counts as truncated.

**Tests.** `test_an_empty_flag_is_no_truncated_file`, `test_a_file_without_bytes_is_truncated_if_an_option_says_that_it_is_compressed` and
`test_a_compressed_file_without_bytes_is_truncated` in `tests/input/test_exact_reading.py`, and
`test_a_compressed_object_without_bytes_is_not_taken_for_a_marker` and the two after it in `tests/input/test_listings.py`.

**Found by** the testing of an analyst's work.
