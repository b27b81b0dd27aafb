# Forty analysts beside the nightly job

`benchmarks/run sharing`: 16 one-slot workers, the job at priority 1, and 40 ADBC clients, each a user of its own, that
query 100,000 scans. The clients and the coordinator share the workers' cores. The targets are 1.25 x for the job, and
2 s for the slowest 1% of queries. "Forty clients" can mean two things, so it runs both.

**Measured** at 1e559a3, on a 32-core machine with a load of 60 to 110 from other work, so only as a first look:

| Scans | Clients | Job alone, s | Job beside them, s | Queries | 99th percentile, s |
|---|---|---|---|---|---|
| 20M | pause 2 s on average | 3.30, 3.34 | 4.05, 3.25 | 61, 50 | 0.97, 0.68 |
| 20M | never pause | 3.30, 3.34 | 10.01, 7.04 | 525, 519 | 1.58, 1.20 |
| 50M | never pause | 8.90 | 21.98 | 420 | 5.22 |

Every answer was right, and none was refused. **Clients that never pause miss the target for the job**, at 2.5 x.

**Not yet explained.** In the last run, the job's largest stage after the scan had 9.6 tasks on workers on average,
against 13.9 when alone, which may be too small a share or only a longer tail. Its tasks also took
4.6 times their CPU time, against 2.5, which may be waiting behind queries or only the crowded cores. A quiet machine
would tell.
