# JDBC bound other values than it was given

**Showed.** After `setTimestamp`, `at >= ?` gave every row and `at < ?` none, for any column finer than milliseconds. `setTime` made 00:00:36 of
10:00, and a long beside an `INT` column wrapped around.

**Cause.** Each parameter was described with the type of its neighbour. The driver writes Java's value into that type as it is: milliseconds
whatever the unit, and the low bits of an integer.

**Fix.** Times are described in milliseconds, and integers as `BIGINT`. Other drivers send types of their own.

The driver also cut a fraction beside an integer, so `n * ?` with 0.5 gave 0. Java's clients are now asked for a double where the parameter is
computed with, or compared with a computation or with an integer of at most 32 bits. The field's metadata says so, the driver sends that back, and
a whole number becomes an integer again before it is bound.

That missed `sum(n * ?) >= ?`, and a column of a subquery that is computed so, whose type is only a guess. Such columns are now followed from step to step
through the plan. Bare names were tried first, which missed a `UNION` and an `unnest`, and took a column for an alias of its name. The columns of `VALUES` go by their positions. `? IN (SELECT ...)`, `ANY` and `ALL` count as comparisons (`test_a_fraction_is_not_cut_further_from_its_integer`).

In `day - ?` the parameter was described as a date, so `setInt(30)` bound 31 January 1970. As a number it would take `setDate` for so many days.
So its type is now unknown, as in `day + ?`, and the driver refuses both. Bind text to `CAST(? AS INT)` or `CAST(? AS DATE)` there
(`test_what_is_taken_from_a_date_is_not_mistaken_for_another_type`).

`LIMIT ?` and `OFFSET ?` had no type, so the driver refused `setInt` for them. They are now `BIGINT` (`test_a_page_of_rows_can_be_bound`).

**What was tried,** with the driver 18.3.0, the newest that Maven offered:

| Described as | `setInt(3)` | `setDouble(0.5)` | `setLong(2^53 + 1)` | `setTimestamp` with microseconds |
|---|---|---|---|---|
| `BIGINT` | right | 0 | right | |
| Double | right | right | rounded | milliseconds |
| Decimal | refused | refused | refused | refused |
| Text | refused | refused | refused | refused |
| Timestamp in microseconds | | | | milliseconds, taken for microseconds |

The driver's code takes only NULL for the type Null, and nothing for a union.

**The mechanism,** from the driver's source. The server names one type before the setter is called, the driver converts the value to it, and
nothing that it sends names the setter. Only integers and floats take every number: by `longValue()` and by `doubleValue()`. Each other type casts
the value to one Java class and throws for the rest: text takes only `setString`, a decimal only `setBigDecimal`, a date whatever is held as an `int`,
and a timestamp whatever is held as a `long`. So no type carries every number whole. But the two losses differ. Nothing shows that an integer has lost a
fraction, whereas a double that may have been rounded is 2^53 or more.

So the rule is now turned round. A double is asked for wherever a number is computed or compared with an integer. (Doing so beside a `FLOAT` too made `kg = ?`
miss a bound 0.30, as testing found, and was undone.) That mended
`n >= ?` and `coalesce(an_int, 0) >= ?` with 1.5. An integer of 2^53 or more is bound as `may_be_rounded(...)`, which is shown the values that it is
compared with. Rounding keeps the order of numbers, so it fails the job only if one of those rounds to the same double. That mended
`n + 1 < ?` with `Long.MAX_VALUE`, which the earlier fix had refused.

**What stays open.** In each of these, two calls send the same bytes and must give different answers. So the server can only be wrong for one, or
refuse both, and one of each pair is everyday use that is answered rightly now:

| Statement | Answered rightly | Sends the same |
|---|---|---|
| `id = ?`, for a column of 64 bits | `setLong(1)` | `setDouble(1.5)`. Asking for a double would instead refuse every lookup of an id of 2^53 or more |
| `at >= ?` | `setTimestamp` with milliseconds | The same with microseconds, which are dropped before the type is looked at |
| `n * ? / 3` | `setInt(2)` | `setDouble(2.0)`. For that reason `n / ?` has no type, and is refused |
| `floor(100 * ?)` | `setDouble(0.29)` | `setBigDecimal(0.29)` |
| `? - 7` | `setInt(18293)` | `setDate` of 1 February 2020 |

The driver also shifts times by Java's zone. Those bytes are right, and the same that other drivers read rightly.

**Cost.** A client that does convert its values to the described types now sends no part of a millisecond. From Java, an integer of 2^53 or more is
refused in arithmetic, and in a comparison with a value close to it, and has to be bound as text to `CAST(? AS BIGINT)`. That includes paging through
such ids by `id > ?`, which was answered before: the loud failure was preferred to the silent cut of `n >= 1.5`. Such a comparison skips no files.

**Tests.** `test_bound_times_and_integers_keep_their_values`, `test_a_fraction_beside_an_integer_is_not_cut`, and
`test_a_bound_integer_stays_exact` and the four after it, in `tests/clients/test_jdbc.py`. `test_jdbc_finds_no_row_by_a_value_that_is_only_close_to_it` is expected to fail.

**Found by** the testing of the clients, and `day - ?`, `sum(n * ?) >= ?` and `BigDecimal`, `? - 7` and `Long.MAX_VALUE` by the testing of the fixes to SQL.
