# A hung mount took a thread for each registered table, with each export

**Showed.** While the mount of 40 registered tables hung, each export to a sound disk left 40 threads behind. Under the guide's limit on threads, the ninth never ended.

**Cause.** The guard of registered files follows each table's links, and gives up after 5 s. The call keeps its thread, and the next check made another. That guard is new since 31fb1c37.

**Fix.** The folders on the way are first asked from the top down, and all who ask about one share its call. So a hung mount holds one thread, and only the first check waits for it.

**Cost.** One more call for each folder on the way to a registered table, when a user who is no admin writes by a path.

**Test.** `test_exports_beside_a_hung_mount_leave_no_thread_for_each_registered_table`.

**Found by** independent testing of the core, at 27b68234.

**Caused by the fix.** After `umount -l` the shared call never returns, so links below that folder were never followed again, and another user could
overwrite files that were registered through one. Independent testing of the fix found that at b5b3b884. An overdue call is now forgotten when the mounts
change, or after a minute. So a mount that stays hung takes a thread a minute, while others write by paths.
The test is `test_registered_files_are_guarded_again_once_a_hung_mount_has_been_replaced`.
