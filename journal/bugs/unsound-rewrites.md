# The optimizer's rewrites changed answers

**Showed.** A join lost an equality over three tables. A sample of a join drew for one row of each key. An outer filter
changed a window. `year(t) < 9999` held for no row, a pattern with a backslash missed, `price % 1` was 0, and a watermark
lost its microseconds. A constant NaN or -0.0 compared otherwise than a column's. `array_has_all` of a NULL list was true.

**Cause.** We ran all of DataFusion's rules and identities, and patched those known to be wrong. The patches saw the query
as it was written, and the optimizer built the same patterns again later.

**Fix.** `sql/src/optimizer.rs` lists the rules that run. The simplifier, the pushdown of filters, the order of cross joins
and the flattening of unions are our own (`sql/src/rules`). They use no algebra, trace columns by position, and let no
function rewrite its own calls, except those such as `coalesce` that have no other meaning. Six patches are gone. Pruning
itself leaves out the casts that DataFusion would misread. `array_has_all` and `array_has_any` get a CASE.

**Cost.** An expression that is written twice is computed twice, and a join under DISTINCT stays a join. A timestamp beside a finer
constant skips no row groups. Plans differ, so let running jobs
end before an upgrade. None of this was timed.

**Tests.** `tests/sql/test_optimizer.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
