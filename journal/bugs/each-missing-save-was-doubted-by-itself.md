# Each missing saved output was doubted by itself

**Showed.** With 28 saved outputs gone and the second worker busy, four had been given up after 130 s.

**Cause.** [Asking a second worker](one-reader-condemned-saved-outputs.md) was done for each output, and the reader was stopped at its
first report.

**Fix.** A job has one doubt. Once that is confirmed or 30 s old, all reports are believed, until the task that was moved has its
input.

**Cost.** One wait of 30 s, if no other worker is free.

**Tests.** `test_missing_saved_outputs_are_redone_while_another_worker_is_busy`.

**Found by** independent testing of the fixes to recovery, at c938edd0.
