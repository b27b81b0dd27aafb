# A pattern saw other files than its folder

**Showed.** While files arrived, one query counted different rows in `'dir/'` and in `'dir/*.json'`.

**Cause.** A statement shared a listing only between tables with the same locations and format.

**Fix.** It keeps the store's answer for each folder, and every table chooses its files from that.

**Still open.** A subfolder, and the same folder through a link, are listed by themselves. Choosing from the parent's listing would work only if that came first.

**Tests.** `test_a_query_sees_the_same_files_by_a_folder_and_by_a_pattern`.

**Found by** independent testing of the fix that gave a statement one version of each table.
