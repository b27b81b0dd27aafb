# Lineage, with a few copies

**The problem.** At 600 workers one is reclaimed every two minutes, and every reader needs every producer. What should
a loss redo, and what is worth copying beforehand?

**The comparison** is `simulate compare` at 1bc1e21: 40 TB, 600 workers, 40,000 maps, 10,000 pieces, silent losses at
random times, five seeds. It is a projection, with the limits that `simulator.md` lists. Without losses or copies the
job takes 440 s and 68.6 core-hours.

| Policy | Lost an hour | Mean wall | Worst wall | Worst CPU | Most outputs redone | Bytes copied |
|---|---|---|---|---|---|---|
| Whole-stage rerun | 5% | 4 of 5 had not ended at 5 x | | | | |
| Lineage alone | 5% | 1.053 x | 1.090 x | 1.006 x | 466 | 0 |
| **Selective copies** | 5% | 1.050 x | 1.093 x | 1.014 x | 397 | 5.6% |
| Copy everything | 5% | 1.170 x | 1.176 x | 1.165 x | 3 | 100% |
| Whole-stage rerun | 20% | 5 of 5 had not ended at 5 x | | | | |
| Lineage alone | 20% | 1.184 x | 1.243 x | 1.020 x | 1,526 | 0 |
| **Selective copies** | 20% | 1.145 x | 1.163 x | 1.025 x | 1,259 | 5.7% |
| Copy everything | 20% | 1.197 x | 1.249 x | 1.165 x | 39 | 100% |

Selective copies ship. They were chosen at cd8c667, when they were the fastest at both rates: 1.052 against 1.063 for
lineage alone at 5%. Lineage has since caught up at that rate, where the two now tie, so what the copies buy is the
stormier hour. The worst seed meets the 10% target with little to spare. Copying everything gains as losses rise, and a
cluster that loses more than 20% should measure it again. That was [done later](copying-amid-churn.md).

**Waiting is the cost, not rework.** Losses add at most 2.5% to CPU and up to 16% to wall time. With the first, guessed
task times, one loss cost 1.5 s in the scan stage, where other work hides it, and 13 s in the window stage: 3 s to
notice, then lost maps, then fetching for the lost joins, then the joins, with the rest of the cluster idle.

| Reruns of a chain | Wall time added by one loss at 270, 300, 330 and 342 s of 352 |
|---|---|
| Each is launched when its input is whole (038566d) | 12.9, 12.9, 13.5, 14.5 s |
| Each fetches while the one before computes (7fa87c0) | 8.8, 8.8, 10.2, 9.0 s |

The second is kept. What remains is mostly one join task's own length, so smaller pieces make losses cheaper.
Subdividing a blocking rerun among idle workers would too, and is not built.

**Choices that were not measured.**

- *A task starts when it takes a slot, not when it is sent.* Until then it can move to an idle worker without showing
  as a rerun, and once it has started it no longer needs its inputs, so losing them redoes nothing.
- *A silent worker's outputs are redone at once only if readers exist.* Otherwise they get the slots that the job has
  no other use for, and a worker that returns before that has cost nothing. A worker that only the coordinator cannot
  reach is treated the same, though peers could still have read from it.
- *A partial partition exiles one end* for 30 s, doubling each time. Relaying the data through a third worker would
  redo less, but needs a second mechanism for when no third worker reaches both.
- *The scheduler's clock stops while it is paused*: no gap between events counts for more than half a second. That one
  line covers every timeout.

**A rerun that has started is left to finish.** At first it was stopped as soon as no planned task needed its output.
The audit then saw three reruns stopped on healthy workers and started again 230 ms later. The planner adds stages one
at a time, and the likely cause is that the next one read the same input, as a join does after its pilot. Neither the
simulator's oracle nor the fault tests had caught it. Since 05dfa98 only an attempt that has not started is withdrawn
for that reason. The price is at most one wasted task for each slot.
