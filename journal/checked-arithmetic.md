# Integer arithmetic that fails on overflow

**The problem.** DataFusion's integer `+`, `-`, `*` and `sum` wrap, and a wrapped number is a wrong answer. Its
division and remainder fail properly, but cost a hardware division for each row.

**Operators.** Nanoseconds a row for `x OP 1000003` on a batch of 8,192 BIGINTs with 1% NULLs, the best of seven runs on
a shared machine, at 751cfa2:

| | `+` | `*` | `%` |
|---|---|---|---|
| DataFusion's operator (wraps) | 0.22 | 0.56 | 2.68 |
| Arrow's checked kernel | 1.38 | 2.13 | 2.47 |
| A loop without branches, then Arrow only if an alarm was raised | 0.42 | 0.67 | 1.11 |

Arrow's kernels walk the valid rows one by one once there is a NULL. Ours computes every slot and ORs the alarms
together. Garbage under a NULL can raise a false alarm; then Arrow does the batch again, so that costs only time. A
constant divisor becomes a multiplication and a shift.

The operators become functions in the logical plan, after type coercion and before constants are folded. Functions
travel by name, so nothing is needed to ship them. The price is that the optimizer cannot see into `x + 1`.

**Sums.** Checking each addition would make the outcome depend on how the rows were split: MAX + 1 - 1 would fail in one
order and not in another. So partial sums are 128 bits wide (256 for large decimals), and only the total is checked. The
state of a BIGINT sum is twice as large for it. Returning the wide type, as DuckDB does, was rejected because every
total in an output table would become a decimal.

**Decimals.** We had trusted Arrow's kernels, which do fail when 128 bits overflow. But those hold 1.7e38, and
DECIMAL(38) ends at 1e38: the audit got a 39-digit result, printed without its last digit. Arrow widens a result's type
until it has 38 digits, so only results of that type can be too long, and only they are checked, by one pass of
comparisons. Products whose factors have 38 digits or fewer between them are not, which spares TPC-H's `price * (1 -
discount)`. Negation cannot overflow, since the range is symmetric. A COPY checks every decimal again, whatever made it.
