# A share from a `WITH` query is zero

**Showed.** With `on_time / parcels AS share` in a `WITH` query or a view, `round(share * 100.0, 1)` is 0.0 for 3 of 4. With `100` it is refused. The fraction is also lost in `round(amount * share, 2)`,
`round(share * 1.0, 2)` and `round(amount + share, 2)`, and where such a value is averaged, compared or stored.

**Cause.** A column under an implied cast is taken for whole on purpose, as hours are beside a rate.

**Tried, and undone.** What is rounded, cast to a fraction or stored as one was searched for such a column, through sums and through a product with `100.0` (a66f29a6). Independent testing found that this refused
`round(hours + minutes / 60.0, 2)`, which 31fb1c37 answers rightly, and broke its stored views. An exception for that shape still refused `round(hours + fraction, 2)`, `round(minutes / 60.0 - hours, 2)`
and `round(hours * 100.0, 2)`. These have the very plans of the wrong queries, so the search was removed.

**Not chosen.** To follow every product would refuse `round(hours * rate, 2)`. To go by the divisor would not help: `items / per_box` is whole, and `n / 4` may be a share.

**Tests.** For sound uses, `test_one_may_compute_with_named_buckets_and_whole_hours`. Expected to fail: `test_a_share_from_a_with_query_is_no_percentage_of_zero`, `test_a_named_share_of_an_amount_is_not_zero`,
`test_a_named_quotient_is_not_rounded_or_cast_as_a_percentage_or_a_term`, `test_more_named_shares_are_not_zero`, `test_a_named_percentage_is_not_stored_as_zero_in_a_new_table`.

**Found by** independent testing of SQL, at 5706267c.
