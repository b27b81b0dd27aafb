# A forged checkpoint or size in a Delta log could end the coordinator

**Showed** with a checkpoint of a few kilobytes that decodes to gigabytes, or whose schema nests 20,000 deep, in a table that a job
writes. One `size` of many terabytes made millions of tasks.

**Cause.** The coordinator replays that table's log in its own process, and counted only the files' stored bytes. A scan was divided
by the log's sizes, of which only a sample was checked.

**Fix.** The coordinator has a child process decode each checkpoint first, within limits on memory, stack and time, and remembers
those that passed. Before a scan is divided, each file said to be over 2 GiB is looked at.

**Cost.** Each new checkpoint is decoded once more, in a new process, before the first commit that reads it. One request for each
input file of over 2 GiB. A checkpoint that decodes to over 4 GiB is refused. JSON has [a page of its own](forged-commit-ended-the-coordinator.md).

**Tests.** `test_a_forged_checkpoint_fails_only_the_job_that_writes_its_table` in `tests/output/test_delta_output.py`, and
`test_one_wrong_size_in_the_log_fails_the_job_before_any_task` in `tests/input/test_delta_input.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
