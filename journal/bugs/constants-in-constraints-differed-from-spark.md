# Constants in constraints had other types than in Spark

**Showed.** Under `a + 1 > a`, the greatest `INT` was committed, which Spark refuses as an overflow. And `day > '2027-01'` failed every job.

**Cause.** A whole number is a `BIGINT` here, and an `INT` in Spark if it fits. Spark also reads a year, or a year and a month, as their first day.

**Fix.** In a constraint's arithmetic such a number is cast to `INT`. A short date is completed where it is cast to a date or a timestamp, is compared with
one, or shares a `CASE` with one. Beside text it stays as it is.

**What failed.** With that alone, `a > 1000 OR a * 1000 < 5000` failed sound jobs, since the right side is computed for a whole batch if any row needs it.
`b = 0 OR a % b = 0` had always done so. Now a batch that fails is halved until the error is that of a row by itself.

**Cost.** A constraint that `deltalake` wrote, such as `size < 10 * 1024 * 1024 * 1024`, now overflows as it would in Spark. Rows that overflow only in a part that
they do not need are checked a few at a time, which takes up to 5 µs a row: 52 s for 10 million on one slot, against 2.3 s, if every second row is such.

**A second fix.** Of 133 further constraints, each tried by an append in Spark 4.3.0 with delta-spark 4.5.0, 12 passed only here and 23 only there. Spark does not
simplify `a + 1 > 0 OR true`, skips an operand beside a NULL, begins a remainder with its divisor, fails a float's remainder by zero, and makes doubles of a `FLOAT` and
a decimal. `dialect/constraints.rs` now does the same. Our guess that the order of an `AND` differed was wrong. An operand of over 64 parts spares no other.
That Spark refuses any `BETWEEN` in a constraint, so those could not be compared. The outcomes are in `tests/output/test_constraint_order.py`.

**Tests.** `test_a_constraint_overflows_and_reads_dates_as_in_spark` and the test after it, in `tests/output/test_delta_output.py`.

**Found by** the testing of the core, which [ran 168 constraints in Spark](constraints-that-spark-reads-otherwise.md).
