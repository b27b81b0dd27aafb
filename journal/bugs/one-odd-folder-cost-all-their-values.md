# One odd folder in a location made a column NULL for all the others

**Showed.** Under `LOCATION 'day=2027-01-{04,04_old}/'`, a declared `day DATE` was NULL in every row, so a filter on it found none.

**Cause.** A folder in the location stood in for a column only if the values of all such folders fitted its type. That was meant for a
folder far above the table, which has the column's name by chance.

**Fix.** One value that fits is enough. A file whose folder does not fit fails the job, if the query needs that value.

**Cost.** That refusal.

**Tests.** `test_one_odd_folder_in_the_location_does_not_cost_the_others_their_values` in `tests/input/test_exact_reading.py`.

**Found by** reviewing and testing the engine after 63ed452.
