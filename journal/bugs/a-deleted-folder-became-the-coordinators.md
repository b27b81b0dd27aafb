# A client whose folder was deleted wrote in the coordinator's

**Showed.** A shell stood in a folder that a deploy had deleted and made anew. Its `COPY ... TO 'report'` replaced the table `report` in the coordinator's own folder, and exited with 0.

**Cause.** A client that could not learn its folder sent none, and a coordinator then takes its own, as it does for Flight SQL.

**Fix.** Such a client exits with 2, and sends nothing.

**Cost.** That also refuses a script without relative paths. To tell those apart the job would have to be submitted, and its refusal would then stay with its id.

**Tests.** `test_a_client_whose_folder_was_deleted_does_not_write_in_the_coordinators` in `tests/commit/test_exit_codes.py`.

**Found by** the testing of the clients.
