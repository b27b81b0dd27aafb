# A query counted half of an exported folder on a disk

**Cause.** A listing is no snapshot. It saw some parts, and reached the hidden folder after the last draft had gone.

**Fix.** For an export that is listed without `_SUCCESS`, the verdicts are read. If it has ended meanwhile, the listing is repeated.

**Tests.** `test_a_query_sees_all_parts_of_an_exported_folder_on_a_disk_or_none`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
