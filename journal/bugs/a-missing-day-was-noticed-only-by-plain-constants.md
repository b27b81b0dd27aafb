# A missing day was noticed only by plain constants

**Showed.** With the folder of day 3 gone, an overwrite from `WHERE day * 1e0 = 3` erased the stored rows. So did `day = 3 AND id > 0 OR day = 5 AND id < 9`,
a second condition that fails for another day's folder, and a plain `day = 3` where the files have the column too. The known issue's own example, `day * 1.0`, had been mended by decimal constants.

**Cause.** The rule asks that the constant filters leave a file, and it asked the code that skips files. That may give up whenever it likes, since for a scan it costs only time.
It gave up on floats, which a scan compares by their bits, on a whole `OR` with another column in it, and on all conditions once one had failed.

**Fix.** A folder gives the very value, so floats of partition columns are now compared as the query compares them, and the test for odd floats is gone. Each part of an `AND` or an `OR` that can be
evaluated counts by itself. A column that every file's folders name counts for this rule, although the scan reads it from the files.

**Cost.** Files that hold other values than their folders say need `may_be_empty`, if the filter fits no folder. Scans skip a few more files.

**Tests.** `test_a_missing_day_is_noticed_however_constants_pick_it`, `test_a_missing_day_is_noticed_if_the_files_have_its_column_too`.
