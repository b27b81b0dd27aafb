# A `VACUUM` exited with 0 and left rows that it was to erase

**Showed** in four ways: the file had a live namesake in another partition, had no ending, lay in `_change_data`, or had been removed in the same second in a bucket.

**Cause.** Files were compared by their names alone, and chosen by their endings and folders. A bucket's time was taken for exact.

**Fix.** A path of the log that is listed just so spares that one file. Only one that is not still spares all of its name, since it may lead there by a link. A file that the log has removed goes whatever its name. The change feed is cleaned. A bucket's time counts as anywhere within its second.

**Cost.** A `VACUUM` reads every commit that is still in the log. If the clocks of the store and the writers differ, a removal is erased that much later.

**Tests.** `test_a_delete_and_a_vacuum_erase_a_row_whose_file_has_a_namesake`, `test_a_vacuum_erases_a_removed_file_whose_name_has_no_ending`, `test_a_vacuum_erases_the_old_files_of_a_change_feed`, `test_a_vacuum_in_a_bucket_erases_the_row_that_was_just_deleted`.

**Found by** independent testing of the edits and of public reports, at 31fb1c37.
