# Times with a zone's name went by the alphabet

**Showed.** `13/02/2027 09:30 IST` came before `25/01/2027 09:30 IST`, and `10:00 PST` before `11:00 EST`.

**Cause.** A word that no list had made codes of the column. One that the list had was passed over.

**Fix.** Text that starts as a date or a time goes by that start, and then by its rest. Times with different last words have no known order. No list grew.

**Cost.** A sort or a `max` over both `CET` and `CEST` now fails, even where the alphabet is right. Negative durations such as `-0:05` are still taken for codes.

**Tests.** `test_times_with_a_zone_outside_the_list_do_not_go_by_the_alphabet` and `test_times_in_different_named_zones_are_not_ordered_by_their_clocks` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
