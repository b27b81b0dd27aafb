# Where a real worker's core goes, and the last tasks of a stage

**The problem.** Long took 0.86 times the yardstick's time where 0.75 is asked for, and its workers were idle for 12% of it.
One figure was unexplained: the scan's computing had fallen by 4%, although the JSON parser took 0.69 times as long.

## The profile

`perf record -a` on one of 16 one-core workers, over a whole nightly job with Long's task sizes (63ed452, AMD EPYC). Shares
are of the samples in which the core was not idle. The hypervisor took a further fifth of the scan and of the join, and 5 to
8% of the window stage, so what it takes goes with the bytes that are moved.

| | Share |
|---|---|
| Decompressing zstd | 17% |
| Parsing JSON | 10% |
| Our other code in tasks, with `memcpy` | 38% |
| The kernel, in tasks | 10% |
| Fetching and serving, in the worker | 7% |
| The network's tunnel, and the rest of the machine | 18% |

**That explains the scan.** Parsing is only about a quarter of a scan task, so 0.69 of it saves a tenth, and computing was
then interrupted by twice the traffic, which prefetching had moved into the scan.

**Most of the kernel's share is the first touch of a page.** These machines hand free memory back to their host within seconds.
Beside a busy loop, a gigabyte cost this much of the core:

| Nanoseconds a byte, two runs | |
|---|---|
| Written to fresh page cache | 2.47, 2.17 |
| The same, flushing and dropping the cache every 64 MB | 0.77, 0.75 |
| Written with `O_DIRECT` | 0.11, 0.07 |
| Read from the page cache, 128 KB at a time | 0.09, 0.08 |
| Read with `O_DIRECT`, 128 KB at a time | 0.35, 0.31 |

Writing outputs round the page cache would save about 4 s of Long's 164. **We did not build it.** The cost is paid once for each
page of the machine, so at 40 TB it is under 1%. And on a disk that is reached over the network, reading every output back
would cost far more than that.

## The last tasks of a stage

From the events of Long at 59bfcf1, in seconds:

| Stage | The median worker ran dry | The stage ended | Its last tasks were |
|---|---|---|---|
| Scan | 86.0 | 91.6 | Ordinary ones of 5 to 6 s, begun late on slow cores |
| Join | 128.7 | 132.6 | Ordinary ones of 5 to 7 s, on the slowest cores |
| Summaries | 136.6 | 139.0 | Stolen ones, which had to fetch their input |
| Window | 153.6 | 160.1 | Pieces that cost five times as much for the same bytes |

We gave a copy of the simulator those costly pieces and the measured spread of task times, and ran eight seeds of each idea.

| Simulated Long | Scans | Join | Summaries | Window | Job | Sent over written |
|---|---|---|---|---|---|---|
| Before | 114.6 | 45.9 | 6.2 | 34.5 | 206.1 | 1.13 |
| **Halving the last scans** (b7b667b) | 111.8 | 46.8 | 6.3 | 34.6 | 204.7 | 1.13 |
| And moving tasks from a home that would end twice as late as another (3a9c5c7) | 111.8 | 46.7 | 6.5 | 33.5 | 203.7 | 1.14 |
| The same at 1.25 times as late | 111.8 | 47.3 | 6.9 | 35.1 | 206.5 | 1.19 |
| The same at twice, judged by the home's last few tasks | 111.8 | 46.7 | 7.4 | 33.7 | 204.8 | 1.17 |

**Halving was kept.** It adds three tasks for each slot, and only to scans whose tasks are over 384 MiB.

**Moving tasks early was removed.** We had expected 3 s from it. But a home learns that its pieces are costly only by running
them, and one whose last pieces are the costly ones learns too late. The stage then ends one costly task after the others do,
wherever that task runs. What helps is to make such a task cheaper.

**On real machines** (7ab96a2), the scan ended 3.2 s after its median worker ran dry, where it had been 5.6. The costly pieces had been
made cheaper too, and the window stage ended 2.9 s after, where it had been 6.5. But fewer of those pieces were now stolen, so their large
outputs lay on a few workers, and the next stage waited for those to serve them: 5.5 s, where it had been 3.3. At 40 TB one such worker
could hold several gigabytes. That shuffle is too small on average to be prefetched early, so the rule should look at its largest holder.

**A full disk costs little.** At 40 TB a worker twice as fast as the others would need more than the 24 GB that these machines
have. So we gave eight workers the real job's share each (2.67 billion scans in all, b7b667b), and left two of them only 9.7
and 5.7 GB. The job took 357.7 s with the right answer, no rerun and 1% idle, and the fullest disk held 12.5 GB.
