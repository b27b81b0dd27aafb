# Everyday subscripts and constants were refused

**Showed.** `map[column]` failed, and so did `map[1]` for `INT` keys, `array_agg(DISTINCT x)[2]` and `list[2:]`. `array_length(list, 2)` panicked at an empty
list. `active = 'true'`, `active = 1`, `stop - start > '2 hours'`, `AT TIME ZONE 'utc'` and `date_trunc('days', t)` were refused.

**Cause.** DataFusion plans a map's key as a struct's field, and an item of `array_agg` as `nth_value`. It gives a constant no type
from a Boolean or an interval beside it. Arrow minds the case of a zone's name.

**Fix.** Each is planned as what it says.

**Cost.** A map is searched more slowly for a constant key that is not text. `array_agg(x)[-1]` holds the whole list.

**Tests.** `test_a_constant_and_a_column_give_what_duckdb_does` and `test_a_column_keeps_its_digits`, in `tests/sql/test_corners.py`.

**Found by attacking the fix.** `list_concat(l, NULL)` and `range(NULL::INT)` were refused too. The first now drops its bare NULL, and the second
is handed one (`test_a_constant_means_what_is_written` and `test_the_arguments_of_a_series_mean_what_they_do_elsewhere`).

**Found by** reviewing and testing the engine after 63ed452.
