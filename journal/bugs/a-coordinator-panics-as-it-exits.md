# A coordinator prints a panic as it exits

**Showed.** 9 of 40 coordinators that got SIGTERM under load printed `TokioMultiThreadExecutor has crashed: RecvError`. 31fb1c37 did so for 10 of 35. No row or outcome was affected.

**Cause.** The runtime is shut down without a wait, which drops the tasks that a blocking reading of a Delta log awaits. The Delta kernel's executor panics at that.

**Still open.** No fix was tried. It has no test, since we cannot force the race, and an expected failure must always fail.

**Found by** the independent check of 11c32130.
