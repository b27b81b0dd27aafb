# A client could print the rows of two runs of one query

**Showed** when the coordinator came back on an older or empty `--state` while a large result was being printed. If the job was gone,
`run` exited with 1. If it had been run again by then, the rest of the parts came from the new run, with exit 0.

**Cause.** Parts are asked for by the job's id and their number, and nothing tied them to the run that the client had waited for.

**Fix.** After a result of several parts, or a part that fails, the command checks that the job's time of ending is still the same.
Otherwise it exits with 75, and says that the rows must be discarded.

**Cost.** One more request for a large result.

**Tests.** `test_rows_are_not_mixed_with_those_of_another_run_when_the_state_is_lost_while_they_are_printed` in `tests/test_once.py`.
