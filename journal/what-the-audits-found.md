# What the audits found

[The audit](../docs/audit.md) ran on ten commits up to 51d2487, mostly with some 370 faulted jobs on one machine and 230 to
560 on fourteen real ones. It never found a wrong or lost answer under faults. The full tables are in that page's
history, at 63ed452. These were its findings, all since mended.

| Commit | Found | How it showed |
|---|---|---|
| 0e7193a | A decimal result of 39 digits was wrong, with exit code 0 | By hand, without faults. [The fix](checked-arithmetic.md) |
| 4e2085f | Three reruns were stopped on healthy workers, and started again 230 ms later | In one job of 382, after a worker was cut from both coordinators. [The fix](recovery-policies.md) |
| 0ab7b69 | A standby that had once been active took 4 to 7 s to take over | In the logs of real machines. The judge had no rule for it, and now has. [The fix](job-log-and-takeover.md) |
| 0ab7b69 | Shares were off by more than a slot in 3 of 15 cases | Of two equal users, one held 9 slots and the other 7 for 19 s. [The fix](sharing-slots.md) |
| a61ef7f | Some errors were missing, or gave no remedy | Somebody new to Reweave typed 170 commands, most of them mistakes. [`test_messages.py`](../tests/clients/test_messages.py) has them |
| e3973e1 | A priority given to a job that was still `preparing` died with the coordinator | In the smaller promises |
| 172652a | No coordinator was active 7 s after an outage of the store had ended | On real machines. [Two causes](job-log-and-takeover.md) |

- **One clean run proves little.** The needless reruns showed once in 382 jobs, and depend on timing that no seed fixes.
- **One wait is unexplained.** At 59f445d, after outages of the store of 14 and 30 s, a coordinator answered within 3.0 to
  5.5 s in five of eight trials, against 1.1 s when idle. The cores were shared and the logs long. We did not find which it was.

## Sharing hosts with the fault tests

The audit had its own network namespaces, firewall, process handling and damage to disks, beside those of `tests/faults`.
A change to how a worker is stopped or measured had to be made twice.

| Option | Verdict |
|---|---|
| Keep them apart | Its independence lies in the judge, and not in how a packet is dropped |
| **Share the hosts and the harm** | Built. `audit/machines.py` only adapts the tests' `Network`, `Cluster` and `disks` |
| Share the scenarios too | The tests strike a job that is paused at a chosen step, and the audit strikes running jobs at random times. One list would change the timing of one or the other |

The audit's cuts are now made on a bridge and not a router, and its store has a host of its own. After the change, all 24 kinds
of fault struck 91 jobs, with no violation, and all 22 lies were caught.

**That run found the audit itself broken.** It is no part of CI, and a new promise had made it
[fail on every job](tests-changed-after-failing.md#the-audits-second-submission).
