# A `COPY` failed at once while its output's folder was full

**Showed** in the outside check: 51 jobs failed, most within a second.

**Cause.** A lack of space or quota was not among the errors that may pass, so it counted as a refusal, which each worker gets only once.

**Fix.** It is waited out as an outage of the store is, by tasks, while a job is prepared, and at the commit.

**Cost.** A job whose output can never fit fails after a minute or more, and not at once.

**Tests.** `test_a_copy_waits_for_room_in_its_output_folder` in `tests/sharing/test_containment.py`.

**Found by** the outside check.
