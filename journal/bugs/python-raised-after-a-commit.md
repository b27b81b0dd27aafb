# The Python package raised an error for a COPY that had committed

**Showed** when `sys.stderr` was closed or `None`, and when a notice quoted text with a line that began with `error: `. An empty `job_id`
was dropped in silence, so that a retry appended again. After Ctrl-C, an unknown outcome and its id went untold. Later a skipped
CSV value that held the line `{"exit_code":1}` passed for the program's exit code.

**Cause.** Passing a notice on could raise. The program's notices, its error and its exit code share one stream, and were told apart by
how a line began.

**Fix.** Nothing that is only shown can raise. An error is recognized only after an exit code other than 0. Any `job_id` but `None` is
passed on, and so checked. An interrupt that leaves the outcome unknown says so. The lines with the id and the exit code begin with a
random mark that the package gives the program.

**Cost.** The hidden flag `--embedded` takes a value, so the package and the program must come from one wheel, as they always do.

**Tests.** `test_a_copy_that_has_committed_raises_nothing_whatever_is_said_beside_it` and
`test_a_skipped_value_cannot_pass_for_the_exit_code` in `tests/project/test_wheel.py`.

**Found by** reviewing and testing the engine after 63ed452. The testing of clients found the
forged exit code, on 87c7c20.
