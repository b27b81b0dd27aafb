# A neighbour deleted the saved outputs of a live job

**Showed.** Two clusters shared `--overflow`. The one with a short `--retention` deleted what the other's job had saved, and that work was redone.

**Cause.** A job log passed for lost once nothing had been added to its folder for that long. A live job may save nothing for hours.

**Fix.** Each sweep writes an empty file into the folder of each live job, and no folder of another log goes before three sweeps' time has passed.

**Cost.** A write for each sweep and each job that has saved something. What a lost `--state` left stays for 15 minutes, even if `--retention` is shorter. 31fb1c37 neither
writes the file nor waits.

**Tests.** `test_a_neighbour_does_not_delete_the_saved_outputs_of_a_live_job` and `test_a_neighbour_spares_a_live_job_that_has_saved_nothing_for_days`.

**Found by** the testing of recovery, at 8e8ca919.
