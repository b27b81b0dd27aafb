# The allocator keeps freed memory only while there is room

**Problem.** The first profile of the nightly job (20M scans, 4 workers) had 20% of all CPU in the kernel zeroing
pages. mimalloc returns freed memory after a second, and the next task faults it in again.

**Wrong turn.** We raised that delay to 30 s (516c390) and thought no more of it. The memory benchmark then put a
`--memory 512MiB` worker at 563 MiB. The operators' own accounts were within their half; the rest was freed blocks
that the allocator kept, in sizes that did not suit the next task. The default delay was no cure either.

Peak resident MiB and CPU seconds; 20M scans, two workers of 512 MiB, tasks forced to the largest allowed. Single runs
on a loaded machine, so the CPU figures are rough.

| Freed memory is returned | Nightly | Late-scans |
|---|---|---|
| After 30 s | 664, 24 s | 633, 36 s |
| After 30 s, no huge pages | 524, 24 s | 512, 37 s |
| After 1 s (the default) | 590, 24 s | 600, 42 s |
| At once | 375, 31 s | 404, 54 s |
| **After 30 s, or at once above half the limit** (506101d), with tasks a quarter smaller | 450, 26 s | 410, 47 s |

**Choice.** The last. The allocator looks at the process's size whenever a 64th of the limit has been handed out in
large blocks. A thread that polled would cost a thousand idle workers half a core, and could still be late.

A worker with room pays nothing. One that is short of it pays up to a third more CPU, which is the right way round.

**Huge pages, found by the soak.** Single jobs stayed within the limit, but after 20 minutes of jobs an idle 512 MiB
worker held 532 MiB, most of it in huge pages. One small block that lives on keeps all 2 MiB of such a page. Peak MiB of
the larger of two workers, over nightly jobs on 2M scans:

| Huge pages | 1 job | 5 | 13 | 25 |
|---|---|---|---|---|
| Always (0ab7b69) | 279 | 432 | 485 | 539 |
| Never | 192 | 253 | 261 | 270 |
| **Until the worker is first short of memory** (3a24a22) | 258 | 268 | 268 | 281 |

The last keeps them for workers with room. They also wait [until a process has grown](where-a-small-querys-time-went.md).

**The creep that is left is not a leak.** A later soak still grew, to 330 MiB. So we added a count of the bytes allocated
and not freed, in a build that was not kept, and ran nightly jobs on 2M scans, back to back, on two workers of 512 MiB.
The larger worker, idle between jobs:

| Jobs | 1 | 10 | 50 | 100 | 200 | 350 |
|---|---|---|---|---|---|---|
| In use, KiB | 487 | 500 | 502 | 504 | 526 | 548 |
| Resident, MiB | 253 | 294 | 332 | 350 | 358 | 370 |
| Peak, MiB | 270 | 309 | 350 | 364 | 376 | 389 |

The other worker's bytes in use went up and down between 474 and 546 KiB. At about job 75, its resident memory was 67 MiB
of the program's file and 243 MiB in mimalloc's two arenas, of which 108 were huge pages from before it was first short.
So it is freed memory that the allocator keeps. It grows ever more slowly, and we changed nothing.

## Tried and dropped: a heap that fragments less

**Problem.** A worker of the Local run grows to 450 MiB with tasks of 16 MiB, and the kernel's zeroing of that memory was
7% of the nightly job's profile, and up to 20% of shorter queries'. mimalloc sets memory aside for each size and thread.

The Local run on a quiet 32-core EPYC, nine runs each in turns (cdb3d7a). Medians:

| Allocator | Wall s | Kernel CPU s | Peak MiB |
|---|---|---|---|
| mimalloc | 5.68 | 6.6 | 433 |
| jemalloc | 6.52 | 26.7 | 192 |
| jemalloc with huge pages | 5.61 | 7.0 | 207 |
| Blocks of 64 KiB or more in one glibc heap | 5.16 | 6.6 | 226 |
| The same with huge pages | 5.28 | 5.7 | 233 |

That looked like half the memory for nothing, so we built the fourth properly (b0d77ee), and ran it in turns with 72ebb70.
Wall seconds of five pairs, and the highest peak in MiB. The first pair met a fresh machine, and the host became a
quarter faster in the middle of the fourth.

| | mimalloc | One heap |
|---|---|---|
| Nightly | 9.05, 6.98, 7.00, 6.73, 4.99; 430 | 7.14, 6.65, 7.01, 4.78, 5.69; 248 |
| Late-scans | 13.31, 12.22, 11.48, 10.82, 7.99; 455 | 13.54, 11.91, 11.65, 7.86, 9.29; 233 |
| Nightly in tasks of 100 MiB | 8.39, 8.71, 8.40, 7.82, 6.16; 830 | 9.53, 8.21, 8.41, 5.93, 5.78; 536 |
| Nightly with `--memory 512MiB` | 8.65, 8.13, 8.03, 7.69, 6.00; 264 | 7.31, 6.73, 6.94, 4.69, 5.03; 187 |
| Nightly on **one worker of 16 slots** | 6.66, 6.40, 6.47, 6.11, 5.65; 2,320 | **9.02, 8.17, 8.37, 6.08, 6.46**; 1,496 |

**We kept mimalloc.** One heap wins where memory is short or has never been touched, and changes nothing on a warm
machine. But a worker with many slots, which is the default on a large machine, is 14 to 35% slower: we suspect the heap's lock,
and blocks that move between cores, but did not profile it. Choosing by the number of slots would mean keeping both
designs. jemalloc with a heap for each thread and huge pages might have both gains, and is the thing to try next.

**Wrong guess:** that half the memory would be 5% of the job. The kernel took 27 s in a fresh machine's first run and 9 s
in later ones, so most of that cost seems to be the virtual machine's host finding pages, which it does once.

## Room for each slot between two checks

The test of five hostile queries at once, on a worker of four slots and 512 MiB, failed once at a load of 150. We first suspected its own sampling, which adds up processes that it reads one
after another. But a sample that took under a millisecond showed 519 MiB too. Only the worker's watcher sees what all slots have together, and it must wait for a core like any other thread. The room that
the ceiling left for that was a sixteenth of the memory, however many slots could be filling pages.

Each slot after the first now adds 24 MiB to that room, up to an eighth of the memory.

| Peak MiB | Runs | Load | Median | Worst |
|---|---|---|---|---|
| Before | 24 | 105 | 490 | 519 |
| After | 48 | 55 | 405 | 430 |

The price is that one oversized task on such a worker is stopped 64 MiB sooner. This is a margin and no proof. Counting in memory that all slots share would not be one either,
since a task can allocate a large block at once and touch it later.
