# A share from a `WITH` query is zero

**Showed.** With `on_time / parcels AS share` in a `WITH` query or a view, `round(share * 100.0, 1)` is 0.0 for 3 of 4. With `100` it is refused.

**Cause.** A column under an implied cast is taken for whole on purpose, as hours are beside a rate.

**Fix.** None was tried. `hours * 25.0` looks the same, and is sound.

**Tests.** Expected to fail: `test_a_share_from_a_with_query_is_no_percentage_of_zero`.

**Found by** independent testing of SQL, at 5706267c.
