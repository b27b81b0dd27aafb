# An upload began after its Python had died

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as rows that landed seconds after the kill.

**Cause.** The death was noticed only when progress was reported, half a second after the submission.

**Fix.** A thread waits from the start for stderr to lose its reader, and raises SIGTERM once. Linux's signal at a parent's death was rejected: it can come once
for each of Python's threads, and a second signal abandons the cancel.

**Cost.** One thread.

**Tests.** `test_an_upload_does_not_start_after_its_python_has_died`.
