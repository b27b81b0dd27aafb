# A client could print the rows of two runs of one query

**Showed** when the coordinator came back on an older or empty `--state` while a large result was being printed. If the job was gone,
`run` exited with 1. If it had been run again by then, the rest of the parts came from the new run, with exit 0.

**Cause.** Parts are asked for by the job's id and their number, and nothing tied them to the run that the client had waited for.

**Fix.** Each request for a part names the time at which its run ended, and the coordinator refuses it for any other run. The client
then exits with 75, or its stream fails, and says that the rows must be discarded.

At first only `run` checked, and only afterwards. That left out Flight SQL, whose stream went on with the rows of a later run once
the job had expired and its id had been used again. It also left out a result of one part, of which a later run may have several.

**Cost.** The request for a part has one more parameter, which may be left out.

**Tests.** `test_rows_are_not_mixed_with_those_of_another_run_when_the_state_is_lost_while_they_are_printed` in `tests/commit/test_once.py`,
`test_a_stream_never_goes_on_with_the_rows_of_another_run_of_its_id` in `tests/clients/test_flight.py`, and
`test_a_part_of_the_rows_is_given_only_for_the_run_that_the_client_waited_for` in `tests/clients/test_results.py`.

**Found by** reviewing and testing the engine after 63ed452.
