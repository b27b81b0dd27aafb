# Another program's `_SUCCESS` vouched for an export

**Showed.** A `_SUCCESS` was put into a folder during its export, and the store then refused the copy of a part. The job gave 0.

**Cause.** A coordinator may die just after its `_SUCCESS`, and a reader may then take the parts. So that file excused any part that could not be placed.

**Fix.** It excuses one only beside a hidden record, `verdict-placed`, which names the run and is written once every part is in place. To write the run into `_SUCCESS` was rejected, since readers expect an empty file.

**Cost.** One more request for each exported folder. An export of 0.1.0 that died between its `_SUCCESS` and its mark, and whose parts were taken, is `unknown`.

**Test.** `test_another_programs_success_does_not_vouch_for_a_part_that_the_store_refuses`.
