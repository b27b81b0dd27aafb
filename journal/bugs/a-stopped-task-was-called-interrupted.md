# A stopped task was called interrupted

**Showed.** A task had an attempt on a silent worker. Its second was stopped for an urgent job, and the third started with the reason `interrupted`.

**Cause.** Any open attempt on an unreachable worker decided the reason.

**Fix.** Unless it is speculative, a start tells what became of the start before it. No decision depends on the reason.

**Test.** The last transcript of `tools/simulator/scenarios/preemption.txt`.
