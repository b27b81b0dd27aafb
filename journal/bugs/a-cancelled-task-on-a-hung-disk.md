# A cancelled task keeps its slot while the worker's disk hangs

**Showed** as the last remnant of the slots that a cancel did not free.

**Cause.** A process in a call to a hung disk does not die until the disk answers, and keeps its memory and its files until then. No
program can change that.

**Fix.** None is possible, and none is needed. A new process in that slot would hang on the same `--dir` at its first output, and take
the worker past its `--memory`. The job ends at once all the same. The worker shows as stalled, gets no new work, and its tasks go to
others, so nobody waits for that slot.

**Cost.** The cluster lacks that worker while its disk hangs, as it would without the cancel.

**Tests.** Those of hung disks in `tests/recovery/test_bad_workers.py`.

**Found by** reviewing and testing the engine after 63ed452.
