# A declared `BOOLEAN` refused `Y` and `yes`, which a cast takes

**Showed.** Such CSV lines were malformed. So was `1234567890123456.0` as a `BIGINT`, which pandas writes for an id in a column that has a NULL.

**Cause.** The reader had a short list of words of its own, and read a number with a point as a double, which is exact only for small ones.

**Fix.** A declared `BOOLEAN` falls back on the cast's words. An integer that only has zeros after its point is read by its digits.

**Still open.** `t` and `f`, or `yes` and `no`, are inferred as text. We tried Booleans, and undid it. `ok = 'true'` found its row, but a column `sex` with 12,000 `F`s before
its first `M` failed even `count(*)`, which DuckDB answers. `upper(ok)` was refused, and so was a `COPY` to the table that the same script had made.
A declared `TIME` still refuses `9:5:3`. An `INT` refuses 1.5 on purpose.

**Cost.** A header such as `name,y` looks like a row if every column is renamed and `y` is declared `BOOLEAN`, and then needs `has_header`.
`on_malformed=skip` now keeps such lines.

**Tests.** `test_a_declared_csv_column_takes_what_a_cast_does` and the two after it, in `tests/input/test_exact_reading.py`.

**Found by** comparing inferred tables with DuckDB's, at 441de95.
