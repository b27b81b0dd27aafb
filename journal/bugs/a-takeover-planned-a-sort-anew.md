# A takeover planned a sort anew

**Showed.** After a change of coordinator, `SELECT id FROM t ORDER BY a * b + c * d` ran its stages a second time. The rows were right.

**Cause.** DataFusion's `sort_with_limit` adds unselected columns in the order of a hash set. So the successor's stages had other hashes.

**Fix.** `fixes/unselected_sort_columns.rs` sorts those columns by name. Other uses of hash sets in DataFusion were not searched.

**Cost.** None.

**Tests.** `test_a_takeover_does_not_plan_a_sort_by_unselected_columns_anew`.

**Found by** independent testing of the core, at 5706267c.
