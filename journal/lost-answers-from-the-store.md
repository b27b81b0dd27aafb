# A write to the job log asks again after 2 s

**The problem.** The fault test in which the store does a write and never answers showed that one such write to the
job log stopped the whole cluster for 19 s. The request's own timeout is 30 s, so the coordinator gave up first, after
12 s, stood down, waited out its own lease, and resumed from the log. The answer was right, and the job, with 1 s of
CPU, took 20.9 s.

**Options.** A shorter request timeout would cut off slow writes that are going to succeed, and a slot can be 4 MiB.
Instead a create-if-absent that has had no answer for 2 s is sent a second time while the first goes on. That is safe
for the same reason as a retry: a taken name is read back, and is ours if it holds our bytes. The Delta commit goes
the same way.

**Result.** The test, start of the cluster included, takes 4.5 s, and the coordinator stays active. A data file's
lost answer still waits the 30 s, but holds up one task, not every job.
