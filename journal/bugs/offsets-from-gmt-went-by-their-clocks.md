# Times with offsets from GMT went by their clocks

**Showed.** `25 Jan 2027 11:00 GMT+5` sorted after `25 Jan 2027 09:00 GMT+1`. 31fb1c37 refused that order.

**Cause.** A fix gave such a text the value of its start, but `tail_of` knew only a last word of letters.

**Fix.** An offset from `GMT` or `UTC` that no reading takes into the value is a tail, so an order between different ones is an error.

**Tests.** `test_times_with_different_offsets_from_gmt_are_not_ordered_by_their_clocks`, `test_an_offset_counts_only_where_it_differs` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
