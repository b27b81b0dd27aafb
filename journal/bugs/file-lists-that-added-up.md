# The file lists of queued jobs could fill a coordinator and all its successors

**Showed** with twenty queries of a table of 300,000 files, while no worker was there. Each took 52 MiB of the coordinator, so a full queue would
take 16 GiB. The lists are in the job log, so a restart would take as much again.

**Cause.** A prepared script lists every input file, and is kept until its job ends. Each was bounded, and their sum only by the number of jobs.

**Fix.** Scripts of over 4 MiB share four times `--planning-memory` for each priority (`file_lists.rs`). A job that finds no room drops its list, waits
in order while it is still `preparing`, and then lists again. All priorities below 0 count as one, since anybody may ask for any number of them.
A list that has grown by over a quarter meanwhile asks for room again.

The test showed a second fault. A list was encoded within `--planning-memory`, although listing may take more, so a job whose list was over about
half of that was told to simplify its script. The limit is now raised first, as it is for planning stages.

**Cost.** Such a job lists its files twice, and reads those that are there the second time. Its priority cannot be changed while it waits.
A job below priority 0 may wait for a less urgent one.

**Tests.** `test_the_file_lists_of_queued_jobs_do_not_add_up` and
`test_neither_low_priorities_nor_late_files_multiply_the_room_for_file_lists` in `tests/sharing/test_containment.py`.

**Found by** reviewing and testing the engine after 63ed452.
