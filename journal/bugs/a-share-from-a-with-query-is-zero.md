# A share from a `WITH` query is zero

**Showed.** With `on_time / parcels AS share` in a `WITH` query or a view, `round(share * 100.0, 1)` was 0.0 for 3 of 4. With `100` it was refused.

**Cause.** A column under an implied cast was taken for whole on purpose, as hours are beside a rate.

**Fix.** What is rounded, cast to a fraction or stored as one is searched for such a column, through sums and through a product with `100.0`
(`hides_quotient`). Any other product ends the search. So do the shapes of buckets: a key of a `GROUP BY`, `bucket + 0.5`, and a hundred times `x / 100`.

**Not chosen.** To follow every product would refuse `round(hours * rate, 2)`, which 31fb1c37 answers. To go by the divisor would not help:
`items / per_box` is whole, and `n / 4` may be a share. To refuse the product where it stands would refuse `100.0 * hours / total`.

**Cost.** A sound `round(hours * 100.0, 2)` or `round(points + decades, 1)` needs `//` where it divides, as it does without the subquery.

**Open.** `round(amount * share, 2)` is still 0.00, since nothing tells it from hours and a rate. A percentage that is only compared or averaged is not searched either.

**Tests.** `test_a_share_from_a_with_query_is_no_percentage_of_zero`, `test_a_named_quotient_is_not_rounded_or_cast_as_a_percentage_or_a_term`, and for sound uses
`test_one_may_compute_with_named_buckets_and_whole_hours`. Expected to fail: `test_a_named_share_of_an_amount_is_not_zero`.

**Later.** Independent testing of that fix found that it refused `round(hours + minutes / 60.0, 2)`, which 31fb1c37 answers rightly, also in stored views. A sum with a quotient by a constant
that has its fraction now ends the search. It also found forms that are still cut: `round(share * 1.0, 2)`, `round(amount + share + 0.25, 2)`, and a percentage in a new table. They were left,
since each wider search has refused sound queries. Expected to fail: `test_more_named_shares_are_not_zero`, `test_a_named_percentage_is_not_stored_as_zero_in_a_new_table`.

**Found by** independent testing of SQL, at 5706267c.
