# A query counted 900 of an exported folder's 1,000 rows

**Cause.** A listing with `_SUCCESS` was trusted. But it takes many calls, and may have passed a part's place before that came.

**Fix.** The commit names its parts. If one is missing from the listing and exists now, the folder is listed again. One that the user has deleted holds nothing
up.

**Cost.** A query reads one small file for each exported folder.

**Tests.** `tests/output/test_large_exports.py`.

**Found by** independent testing of the core, at 50d8d599.
