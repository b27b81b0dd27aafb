# Functions of texts, lists and numbers gave wrong values in corners

**Showed.** `regexp_match` left out a group that took no part, so minutes were read as hours. `regexp_replace` dropped `$net`. JSON
that was cut off inside 1234.50 gave 12. `lpad` panicked at a negative length. `position('b', 'abc')` was 0, and `concat_ws` wrote a
list out. `NOT (9 = ANY ([1, NULL]))` was true. -0.0 differed from 0.0 inside a row. A running `quantile_cont` kept six places of
its weight. A cast of a list cut fractions off. `log(1000)` was less than 3, and `trunc` rounded long integers.

**Cause.** Each is a corner of a function of DataFusion's or Arrow's, except that our JSON reader stopped at the value it wanted.

**Fix.** `regexp_match`, `regexp_replace` and the accumulator of `percentile_cont` are our own. JSON is read to its end. `ANY` is
planned as `NOT ALL`. Casts and canonical floats reach inside lists and structs. The rest are respelled or refused.

**Cost.** Extracting from JSON reads each text that has the value once more, in full. `concat_ws` of a list is refused, and so is
`\2` in a replacement whose pattern has one group. `list_sort` puts NULLs last.

**Tests.** `test_functions_of_text`, `test_regexp_match_keeps_the_place_of_a_group_that_did_not_match`,
`test_padding_to_a_negative_length_gives_empty_text` and `test_a_number_keeps_its_digits`, in `tests/sql/test_implied_casts.py`.

**Found by attacking the fix.** It had caused three bugs. `regexp_replace` refused a `g` between other flags, and no longer read
`$name` as a named group. And half of a surrogate pair anywhere in a JSON text, which JSON allows, made all its values NULL; it is now
read as U+FFFD. Others were older: `log(10, 1000)` was less than 3, `trunc(1e300, 20)` and a running `median` overflowed,
`list_sort(l, 'ASC')` put NULLs first, and `l[array_length(l)]` was refused. `log` now always gives a double. `left` and its like
wrote a list out as text, and `lag` cut off the fraction of its offset; both are refused. See `test_a_function_is_right_in_its_corners`,
`test_what_would_be_bent_to_fit_is_an_error` and `test_a_running_median_of_the_largest_doubles_is_finite`.

**Found by a second attack.** `array_to_string` left bytes out, and -0.0 did not find a map's key 0. `list_max` and `list_contains` compared intervals field by
field, and now refuse them, as `greatest` does. The tests are in `tests/sql/test_corners.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
