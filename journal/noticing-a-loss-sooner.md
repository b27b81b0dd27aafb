# The worst moments for a loss

**The problem.** On Long a silent loss may cost 6 s at worst. The simulator, [calibrated on a real run](simulator.md#predicting-long),
gave 7 to 9 s for a loss near the end of the join or of the window stage. Its traces all show one chain, with nearly every
worker idle throughout:

| Notice the silence | Redo the victim's scans | Redo its joins | Run the readers that waited |
|---|---|---|---|
| 2.8 s | 2.2 s, or 5 s if it was a fast machine with twice the outputs | 1.7 s | 0.5 to 5 s |

Prefetching does not break the chain, because the victim's own tasks need the victim's own outputs, and the only other copy
of that part was on the victim.

**The options.** Each row has one loss at every second second from the end of the scan on: 41 runs of the calibrated Long, and 47
of the synthetic one (`simulate predict`). Losses earlier in the scan cost about nothing, so the mean over the whole job is
about half of these. Only the second row was committed.

| | Calibrated: calm, s | Mean, worst, s | Over 6 s | Synthetic: mean, worst, s | Over 6 s |
|---|---|---|---|---|---|
| Before | 166.1 | 1.58, 7.3 | 3 | 2.49, 8.8 | 3 |
| **Notice the silence sooner** (d0aec08) | 166.1 | 0.95, 6.6 | 2 | 2.24, 7.4 | 4 |
| And give the victim's tasks new homes at once, one to a worker | 166.1 | 1.12, 6.6 | 2 | 2.25, 7.5 | 3 |
| Or, beside the sooner notice, copy all of a stage's outputs if its mean output is worth a copy | 168.9 | 1.45, 8.6 | 1 | | |

Copying whole stages removes the deepest chain, in which one large output that had no copy must be redone from the scans.
But it costs every calm run 2.8 s.

**The choice.** The probe's connection now breaks at the first keepalive that goes unanswered, and one new connection gets
250 ms. So it still takes two lost packets to call a host silent, but they take 1.25 to 2.25 s where they took 2 to 3. The
scheduler asks for 1.5 s without a heartbeat where it asked for 3. A stalled process is unaffected, since its host answers.
In five calm runs of Long, no worker machine's sampler was ever more than 0.25 s late.

The price is that a freeze or a cut of 2 to 3 s can now cause reruns, if a job is blocked on it. A first version also blamed
two workers for a coordinator whose own link was flapping (seed 7642), because it counted a crowd as quiet only after a
second. It now does so after 0.75 s.

**The limit of 6 s is still missed in the simulator**. Over the whole job (`simulate sweep`, at 3564362) a loss adds 0.6 s on
average and 6.9 s at worst to the calibrated Long, where 2 of 40 moments are over 6 s. On the synthetic one it is 0.85 and 6.7 s,
and 1 of 32. What would end the chain is a second copy of the part of each output that is at home on its own producer, which is a 150th of the bytes.
That needs the rule of recovery to work on ranges of buckets where it now works on whole outputs, and was not built.
