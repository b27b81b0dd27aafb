# A core should not wait for the store

**Problem.** On 600 machines the scan computed for 1.2 s a worker and took 13.6. A task had its shuffle input fetched
before it took a slot, but it asked for its files only once it had one. Each text file began with requests of 256 KiB
that grew, and a Parquet row group was requested when the last had been decoded.

**How we knew.** One worker with one slot read from `test-s3 --delay-ms`. The figure is the seconds that its slot's
thread slept during the scan: the stage's time, less the thread's time on a core and in the kernel's queue for one. It
holds up on a busy machine, as this was. Medians of three, before (1bc1e21) and after (8784abe):

| Input | Computing | Asleep, answers after 30 ms | After 100 ms |
|---|---|---|---|
| 24 files of zstd JSON, 339 MiB, in 21 tasks | 4.0 to 5.6 | 1.09, then 0.36 | 3.59, then 0.32 |
| 150 such files, 30 MiB, in 5 tasks | 0.5 to 0.6 | 0.72, then 0.07 | 2.87, then 0.29 |
| Six columns of 257 MiB of Parquet, in 12 tasks | 1.0 to 1.2 | 3.56, then 0.34 | 9.80, then 1.32 |

The worker's peak memory rose by about 30 MiB. From a local folder, a scan of 60M rows of Parquet took a median of 2.31 s
against 2.54, but 4.23 s of CPU against 4.06 (five pairs of runs, side by side).

**Chosen.** One *window* for each task. Requests are made in the order of reading, from one file into the next, for as
long as they fit it, and there are at most 16. The task that waits for the slot opens its window at once. Its room comes
from the budget for staged input: a quarter of a slot's part of it, but from 8 to 128 MiB. If none is free,
the task starts its download in the slot, with 8 MiB of its own. The batches never depend on the window.

**Not chosen,** and not built. Running a second task while the first waits would need twice the operators' memory.
Staging whole files, as shares are staged, would write most of the input to disk.

**What it leaves.**

- A row group that is larger than the window is still fetched only when it is reached.
- A task that an idle worker takes over has downloaded for nothing.
- **It may not be what slowed Wide.** Those stores had no added delay, and their rate for each store fell from 180 MB/s
  at 30 workers to 64 at 600, which points to the network between them. Wide has not been run since.
