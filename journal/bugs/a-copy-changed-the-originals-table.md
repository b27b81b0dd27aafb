# A `DELETE` on a copied warehouse emptied the original's table

**Showed** with a table that was registered inside the warehouse's folder.

**Cause.** Its entry held an absolute location.

**Fix.** The entry also has the path from the warehouse, as `inside`, which overrules it. A relative `location` would have been misread by
31fb1c37. For an entry without it, a write is refused if a folder above the table has a catalog with this one's id.

**Cost.** A write to a registered Delta table outside the warehouse looks for a catalog in each allowed folder above it.

**Tests.** `test_a_statement_on_a_copied_warehouse_leaves_the_original_alone`, and the last two in `tests/warehouse/test_identity.py`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
