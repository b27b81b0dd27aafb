# A long parameter raised a bare `OSError` in Python

**Showed** as "Argument list too long" for a list of 20,000 ids. Nothing was run.

**Cause.** Each parameter is one argument of the program, and Linux limits those to 128 KiB. The package did not catch the failure to start it.

**Fix.** It raises `reweave.Error`, which says to write the value into the script. So it does for a NUL in a parameter, and if the program cannot be started.

**What failed.** At first that last error had exit code 75 but no `job_id`. So the guide's retry dropped the id, and a `COPY` that had committed appended twice.
Every error now keeps the id of its call. The testing of the fixes to commits found that.

**Cost.** None. Such a parameter is still refused.

**Tests.** `test_a_parameter_that_no_command_can_hold_raises_our_error` and the test after it, in `tests/project/test_wheel.py`.

**Found by** the testing of the clients.
