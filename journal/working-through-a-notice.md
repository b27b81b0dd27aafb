# Working through a notice

**The problem.** When 11 of 12 workers got 30 s of notice, with 6 s of the job left, it took as long as if they had vanished: 2.4
times the calm run for the nightly job at 31a55ce, and 1.8 for a chain of joins. A worker took no task after SIGTERM. And each
sent 16 outputs at once, so the one survivor had 176 copies sharing its link, and completed 6 MiB in 30 s where it could have had 71.

**What was built.**

- With `--notice`, a worker tells the scheduler how long it has left, and takes tasks until 10 s and two tasks' time before that. It says
  so again in each hello, so a successor needs nothing from the job log.
- A receiver is sent no further copy while 4 MiB are on their way to it. The next copy is the dearest of *all* leaving workers.
  Taken worker by worker, the first one's spent outputs would go before the last one's needed ones.

Copies begin at the notice, and not when the work stops. That wastes them if the job ends in time. But to put them off takes a
forecast of the links' speed, and a wrong one loses outputs.

**Measured** with real processes on slow links, on a machine with a load of 60 to 110. One run each. The two changes were not
measured apart. Here the gain is the first one's, since the job now ends before anybody leaves.

| Wall time over calm | Before | After |
|---|---|---|
| The nightly job | 2.51, with 8 outputs redone | 1.19, with none |
| The chain | 1.54, with 12 | 1.09, with none |

**The copies then slowed the job that they were to insure.** The nightly job took up to 1.46 times its calm time, with no rerun. The survivor's link was full of copies, so a stage of 4 s took up to 9.
And once the replacements had joined, all 143 MB of outputs went to them, although most had been read: the last five stages took up to 9 s for 2.5. Two changes, under a load of 76 before and about 200 after:

| | Wall time over calm |
|---|---|
| Before | 1.17, 1.41, 1.38, 1.46 |
| Outputs that have been read wait for the second half of the notice | 1.28, 1.19, 1.21, 1.10 |
| While its sender works, a copy passes over a worker whose idle slot waits for input | 1.39, 1.41, 1.44, 1.37 |
| **Both** | 1.10, 1.13, 1.11, 1.06 |

The price is that read outputs have half the time. Those that miss it are redone only if a later loss needs them. [The benchmarks](../docs/benchmarks.md#spot-fleets) have more runs.

**Why it is not the default.** The worker cannot know its notice: Kubernetes may promise 130 s and give 15. If it assumes too
much, it is still computing when it is killed. It then loses only its running tasks and their latest outputs, but that is more than without the flag.

## A coordinator's drain

An upgrade in the middle of a job cost 1.6 times its time, since old workers are refused and leave with their outputs. `reweave drain`
refuses new jobs, and returns when the log's last entry was written without any live job, which is what another version can take over.

The drain is a flag in the process, and no record. A record would need a new format of the log, and the new version would start
out refusing jobs. The price is that a standby knows nothing of it, so the command keeps repeating its request. A signal was the other
option, but SIGTERM must stay a quick restart, and a signal cannot say when the drain is complete.
