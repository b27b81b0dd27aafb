# An export over a file of mode 600 left one that anybody could read

**Cause.** The draft was made with the default mode, and renamed.

**Fix.** A file that replaces another takes its mode first, where the process may set that.

**Test.** `test_a_file_that_is_replaced_keeps_its_mode`.

**Found by** independent testing of the clients, at 31fb1c37.
