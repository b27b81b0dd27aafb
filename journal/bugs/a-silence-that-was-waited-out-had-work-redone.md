# A worker's outputs were redone in a silence that was to be waited out

**Showed.** Seeds 23944, 1026040 and 1058492 of the simulator "reran what has a copy".

**Cause.** With `--wait-out-silence`, a limping worker that fell silent was still bypassed. No event said so, since silence is the graver evidence and had been logged.

**Fix.** With that flag, no worker is judged by itself while it is quiet.

**Cost.** With that flag, a limping worker that vanishes holds jobs up for the grace, as any other does.

**Tests.** The simulator's `no_verdict_is_passed_on_a_worker_whose_silence_is_waited_out` and `a_limping_source_that_falls_silent_is_waited_out_if_silence_is`.

**Found by** running more seeds of the simulator than its tests do.
