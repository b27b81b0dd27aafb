# A flipped bit in a Parquet file changed the answer, although the file had checksums

**Showed.** One flipped bit in a page changed a sum. One in the footer changed `count(*)`.

**Cause.** The pages' checksums were never looked at, and a row group's count of rows was trusted alone.

**Fix.** `columnar/pages.rs` checks each page that has a checksum. The footer's counts for the file, its row groups and their
columns must agree. The format has no checksum for the footer or for a page's header, so other damage there, such as to a
column's type, cannot be told from a valid file unless [it has a copy](damaged-statistics-cost-rows.md).

**Cost.** A CRC-32 of each such page. A task too small to fetch its row group at once reads each page's header twice.

**Tests.** `test_a_parquet_page_that_fails_its_checksum_is_refused` and `test_a_flipped_bit_in_a_footers_count_of_rows_is_noticed`
in `tests/input/test_exact_reading.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
