# A plain constant key took the place of equal constants

**Showed.** Beside the key `2 AS k`, `round(sum(z), 2)` had three places. Beside `1 AS k`, `lag(x, 1)` was refused, and so was `date_part('year', d)` beside `'year' AS k`.

**Cause.** DataFusion puts a key's column in the place of each equal constant. [Wrapping the item](constants-were-taken-for-each-other.md) had been taken back for plain keys, since its alias may be needed as a constant.

**Fix.** The item stays as it is, and the key becomes a constant that nothing equals. Dropping the key would give a row for no input.

**What is left.** A `SELECT` that calls `grouping` keeps its keys, since the call may name them.

**Tests.** `test_a_constant_stays_one_beside_a_plain_key_that_equals_it`.

**Found by** the tester of the latest fixes.
