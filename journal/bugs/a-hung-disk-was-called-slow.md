# A worker whose disk hung was called slow, or readmitted, or not noticed

**Showed.** `test_a_job_ends_while_a_worker_stays_sick[disk_hangs_on_writes]` failed now and then, with the worker `slow`
where it should have been `stuck`. A hang of 20 s could rerun a task. A job never ended if a disk hung on prefetched input,
or if two disks of three hung.

**Cause.** A task's own calls to the disk were not measured. A hang was inferred from a process that used under 1% of a core,
so a few milliseconds of CPU began the stall anew. So did a late heartbeat, or a new control connection. Each new beginning
was charged its first 2 s, which added up to `slow`, and one reading without a stall readmitted a stuck worker. Also, a worker's
own report of a long stall counted only while it computed or fetched, and only while most other workers were well.

**Fix.** A task's process tells its worker when each call to the disk begins and ends, and reads of staged input are measured
too. Each slot and each queue has its own table of calls, so that reads which end cannot hide a write that hangs. An aborted
task is killed only once its call has ended. The scheduler keeps a stall across pauses and connections, until a heartbeat says
that it is over. A worker that reports a stall of 25 s is stuck, whatever it is doing and however the others are. The inference
from CPU time stays, for a process that is frozen. No threshold was changed.

**Cost.** Two small messages between a task's process and its worker for each write of 256 KiB, and for each read of a spill.

**Tests.** The hung disks in `tests/recovery/test_bad_workers.py`, and the one named above, which then passed 60 times of 60 on a
machine whose load was up to three times its cores.

**Found by** CI. The outside review of 63ed452 gave the cause.
