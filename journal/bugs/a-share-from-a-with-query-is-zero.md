# A share from a `WITH` query is zero

**Showed.** With `on_time / parcels AS share` in a `WITH` query or a view, `round(share * 100.0, 1)` is 0.0 for 3 of 4. With `100` it is refused. The fraction is also lost in `round(amount * share, 2)`,
`round(share * 1.0, 2)` and `round(amount + share, 2)`, and where such a value is averaged, compared or stored.

**Cause.** A column under an implied cast is taken for whole on purpose, as hours are beside a rate.

**Tried, and undone.** What is rounded, cast to a fraction or stored as one was searched for such a column, through sums and through a product with `100.0` (a66f29a6). Independent testing found that this refused
`round(hours + minutes / 60.0, 2)`, which 31fb1c37 answers rightly, and broke its stored views. An exception for that shape still refused `round(hours + fraction, 2)`, `round(minutes / 60.0 - hours, 2)`
and `round(hours * 100.0, 2)`. These have the very plans of the wrong queries, so the search was removed.

**Not chosen.** To follow every product would refuse `round(hours * rate, 2)`. To go by the divisor would not help: `items / per_box` is whole, and `n / 4` may be a share.

**Fix.** The guesses are gone: [each quotient of integers](../quotients-of-integers.md) is a fraction under `dialect=2`, and is refused without it.

**Tests.** `test_a_quotient_of_integers_is_refused_or_duckdbs`, `test_a_share_from_a_with_query_is_no_percentage_of_zero`.

**Found by** independent testing of SQL, at 5706267c.
