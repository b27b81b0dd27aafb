# Forty analysts beside the nightly job

`benchmarks/run sharing`: 16 one-slot workers, the job at priority 1, and 40 ADBC clients, each a user of its own, that
query 100,000 scans. The clients and the coordinator share the workers' cores. The targets are 1.25 x for the job, and
2 s for the slowest 1% of queries. "Forty clients" can mean two things, so it runs both.

**The problem.** Clients that never pause made the job take twice as long. We first blamed the crowded cores. On a
quieter machine the job's events showed its long stages little slowed, and its short ones starved: one of 58 tasks took
1,535 ms, against 111 alone, with less than one task running on average. A slot is kept for a small query between its
stages, and in a crowd some query is always between stages. So every slot that came free was kept from the job. The
simulator's forty analysts arrive at a fixed rate, and had not shown it.

**The fix.** No slot is kept once small jobs hold more than a twelfth of them.

**Measured** on 50M scans, with a load of 15 to 20 from other work on the 32 cores, so the job alone varies by a third:

| Scheduler | Clients | Job alone, s | Beside them, s | Ratio of medians | 99th percentile, s |
|---|---|---|---|---|---|
| 1e559a3 | pause 2 s on average | 5.83, 4.19, 4.54 | 5.78, 5.18, 4.97 | 1.14 | 0.71, 0.72, 0.54 |
| 1e559a3 | never pause | the same | 7.99, 8.83, 6.99 | 1.76 | 2.31, 2.21, 2.06 |
| With the fix | pause 2 s on average | 5.79, 4.89, 5.56 | 5.67, 5.47, 5.50 | 0.99 | 0.71, 0.76, 0.64 |
| With the fix | never pause | the same | 5.80, 6.28, 5.66 | 1.04 | 2.49, 2.54, 2.37 |

Every answer was right, and none was refused. **Clients that never pause still miss the 2 s.** A sixth in place of a
twelfth was tried once, to trade some of the job's slack for them. It gave 1.65 x and 2.4 to 4.2 s, but the load had
risen to 36, so that settles nothing.
