# `trunc` keeps a decimal's places

**Showed.** `trunc(price) || ''` is `112.00`, where DuckDB has `112`. As a number it is right.

**Cause.** DataFusion's `trunc` gives the type of its argument, and DuckDB's a decimal without places.

**Still open.** We tried two fixes, and undid both. DuckDB's type gave the right text, but also turned each right `SELECT trunc(price)` from `DECIMAL(10, 2)` into
`DECIMAL(10, 0)`. Dropping the places only where the call itself becomes text missed a subquery's column `t` of the same value, so
`trunc(price)::VARCHAR = t::VARCHAR` became false, which is true today and in DuckDB.

**Cost.** None.

**Tests.** `test_a_truncated_decimal_has_no_places_as_text` in `tests/sql/test_corners.py`, which is expected to fail.

**Found by** the testing of an analyst's work, comparing queries with DuckDB.
