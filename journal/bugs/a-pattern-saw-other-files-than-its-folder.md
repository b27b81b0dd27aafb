# A pattern saw other files than its folder

**Showed.** While files arrived, one query counted different rows in `'dir/'` and in `'dir/*.json'`.

**Cause.** A statement shared a listing only between tables with the same locations and format.

**Fix.** It keeps the store's answer for each folder, and every table chooses its files from that.

A subfolder, and the same folder through a link, were at first still listed by themselves. Now a statement resolves all its locations before it lists any, and each takes its
files from the outermost one that holds it. To patch a later listing with an earlier one was passed over, since a stream's log would then be newer than its files.

**Still open.** A subfolder that its parent's listing shows as empty is listed again, and so is the target of a link that lies inside another location. Neither has a test.

**Cost.** A statement with several locations on a disk resolves the links of each up to three times more.

**Tests.** `test_a_query_sees_the_same_files_by_a_folder_and_by_a_pattern`, and `tests/input/test_overlapping_folders.py`.

**Found by** independent testing of the fix that gave a statement one version of each table.
