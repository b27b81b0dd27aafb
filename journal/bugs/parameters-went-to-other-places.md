# Bound values went to other places than were meant

**Showed.** `name LIKE '%?%' AND id = ?` with two values compared `id` with the first. `SELECT ?, $1` gave the first value twice.

**Cause.** Values without a place were ignored, and each `?` was numbered without regard to a `$1`.

**Fix.** Both are refused.

**Cost.** Those refusals.

**Tests.** `test_values_that_may_be_meant_for_other_places_are_refused`, in `tests/clients/test_flight.py`.

**Found by attacking the fix.** `ORDER BY ?` with 2 sorted by the second column if the driver sent 64 bits, and not at all if it sent 32. An
integer as a whole key of `ORDER BY` or `GROUP BY` is refused, as in DuckDB (`test_a_parameter_is_no_position_in_the_select_list`).

**Found by a second attack.** It was still a position in brackets, in a grouping set and in `DISTINCT ON`, and is refused there too
(`test_a_parameter_in_brackets_is_no_position_either`). `ROWS ? PRECEDING` was refused for the brackets that binding adds, which an offset
no longer gets (`test_a_parameter_may_be_the_offset_of_a_frame`).

**Found by** reviewing and testing the engine after 63ed452.
