# A hung mount took a thread for each registered table, with each export

**Showed.** While the mount of 40 registered tables hung, each export to a sound disk left 40 threads behind. Under the guide's limit on threads, the ninth never ended.

**Cause.** The guard of registered files follows each table's links, and gives up after 5 s. The call keeps its thread, and the next check made another. That guard is new since 31fb1c37.

**Fix.** The folders on the way are first asked from the top down, and all who ask about one share its call. So a hung mount holds one thread, and only the first check waits for it.

**Cost.** One more call for each folder on the way to a registered table, when a user who is no admin writes by a path.

**Test.** `test_exports_beside_a_hung_mount_leave_no_thread_for_each_registered_table`.

**Found by** independent testing of the core, at 27b68234.
