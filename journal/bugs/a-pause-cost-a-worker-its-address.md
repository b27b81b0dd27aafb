# A short pause cost a worker its address

**Showed.** A worker paused for 5 s while another process advertised its address. It was declared lost, and kept out. On a loaded
machine the same can time out `test_two_workers_with_one_address_do_not_fail_jobs`, as happened once, since the second worker is then
let in without a warning.

**Cause.** Any hindrance was taken for death.

**Fix.** A worker keeps its name and address while it is connected and its host has not fallen silent.

**Cost.** A replacement for a process that hangs, and is not killed, waits for the grace.

**Tests.** `test_a_short_pause_does_not_cost_a_worker_its_address` in `tests/recovery/test_jobs_end.py`.

**Found by** independent testing of the known bugs, at 31fb1c37.
