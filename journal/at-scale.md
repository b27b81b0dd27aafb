# What 600 real machines showed

The runs are in `docs/benchmarks-at-scale.md` as of `0ab7b69`. The answers were right from the first run, even
with 20 hosts that could not reach some of their peers. Three things were slow: one is mended, and one in part.

## A connection for each fetch: fixed

At the same data per worker, the three stages after the scan took 2.4 s on 30 workers, 4.9 s on 150 and 23.5 s on 600
(`722aa1d`). Summarizing pieces computed for 33 s and cost the machines 2,197 s. One worker opened 1,709 connections in
30 s of a job, most of it spent waiting. Each task asks 600 sources, and the pool held 128.

[We had decided](shuffle-transport.md) that the pool cannot grow with the cluster. That was right for a thousand
processes on one machine, but a bound need not be small to be fixed. It now follows from `--memory` and the limit on
open files: 128 at 512 MiB as before, 875 at 3,500 MiB, and never above 1,024.

| 600 workers, calm | Wall s | Those three stages | Worker CPU s | Machine CPU s |
|---|---|---|---|---|
| 128 pooled (`722aa1d`) | 40.7 | 23.5 | 3,115 | 9,856 |
| 875 pooled (`199d954` on `52e9be5`) | 28.1, 27.8 | 10.7, 8.9 | 2,198, 1,875 | 5,469, 5,551 |

The builds differ in other commits too, and five hosts were replaced between them, so this is not a clean comparison.
The gain is where it was expected, though: the scan was no faster. The tunnels of this network make packets dear, so a
real one should gain less.

## Tiny shares

With `partitions=10000` on 300 GB, a share was 180 bytes and the job took 2.3 times the CPU. Such shuffles now go
[in two hops](shuffles-in-two-hops.md).

## Losses hold up every reader: not fixed

With 30 losses in 42 s, seed 1's join finished 35 of 1,627 tasks in its first 8 s, and 1,389 in 4 s once there was a gap
in the losses. Every task needs every worker's output, and a silent loss takes 3 s to notice. The cost is wall time
(66 to 80 s against 41), not CPU (4% at most). At the real rate, one loss in two minutes, the waits do not overlap.
[What could be won](waiting-out-a-storm-of-losses.md) has its own entry.

## Our own mistakes

- Deep's late loss was first set by the clock. Two runs shared the stores, the scan took 419 s and not 243, and the loss
  fell inside it. We ran it again, with the loss timed from the start of the window stage.
- One core of storage for ten workers is too little: in Wide the scan waits for the stores at every size.
- Our first projection to 40 TB counted 5,700 tasks a stage, from packed bytes. The planner sizes by unpacked ones: 28,000.
