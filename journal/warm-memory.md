# Warm memory, and what else was left in the nightly job

**Problem.** The job should take 0.75 of 31a55ce's time from JSON, and half of DuckDB's from Parquet. **Both are missed.** Two changes save 4 to 5% of its
user CPU from Parquet. On a quiet machine that was within the noise, and one needs unsafe code, so the engine has neither: they are 603093d and 322261f. Everything else on this page failed.

## Where the time goes

Outside zstd the profile is flat. From Parquet the largest functions are the shuffle's scatter at 7%, Snappy at 5% and `memmove` at 5%. This is one run from Parquet
at 3d142bf, on a quiet EPYC:

| | Start and plan | Scan | Sample | Join | Summaries | Window | Four small stages | Write | Commit | Exit |
|---|---|---|---|---|---|---|---|---|---|---|
| ms | 66 | 696 | 45 | 655 | 120 | 742 | 132 | 38 | 32 | 62 |
| Of those, a worker idles at the end | | 74 | 17 | 45 | 30 | 66 | 18 | | | |

The exit is mostly the kernel's work, as processes end and files are deleted, and it is already parallel. No one gap is over 3%.

## What gained

Three builds ran at the same moment, six times, on a loaded Xeon, with two workers and five of the 16 Parquet files. The first had none of the other commits of that hour.

| Change | User CPU over the build before it, each run |
|---|---|
| "Turn a shuffle's rows into columns a page at a time" | 0.97, 0.96, 0.98, 0.96, 0.99, 1.00 |
| "Give a task the blocks that it freed last" | 0.98, 1.00, 0.97, 0.98, 0.98, 0.97 |

**A quiet EPYC could not resolve them.** With both, eight rounds in turns took from 0.87 to 1.02 of the CPU, with a median of 0.975. The ratio of the medians was 0.99.

**The writer** read each column out of a whole block's rows, which do not fit the nearest cache. The change also lets vector loops use AVX-512, and scales timestamps without
a division. Its parts were not measured well apart. By itself the writer takes 0.70 to 0.79 of its time with hashes, 0.85 with cuts, 0.86 with strings, and 0.96 at 32,768 buckets.
Its digests and statistics were the same.

**The allocator.** mimalloc goes through a page's free blocks before it reuses one, and its dearest instruction was the load from such a block. Reusing the latest blocks took it
from 4.0% of the profile to 2.6%. Small blocks alone gained about 2%, and columns alone 0 to 3%. At 512 MiB, with 12 million scans, four peaks were 309 to 322 MiB, against 299 to 312.

## What failed

| Idea | Result |
|---|---|
| libzstd with `-O2`, `-ftracer`, other scheduling, x86-64-v3, only its short decoder, or a profile to guide it | 0.98 to 1.04 of its time |
| libzstd compiled by Clang 19 | 1.04 |
| The crate `zstd-native`, which claims to be faster | Not tried: our registry lacks it, and it is only at version 0.2 |
| A scatter without checks of bounds, in tiles of 8 rows, or of whole rows that were laid out first | Each within the noise. We had guessed at instructions, and then at the TLB |
| Searching the cuts with a mask or a choice, in place of the shift | The writer took 1.6 times as long, probably since both become branches |
| Writing shuffle files in aligned pieces | 0.1 ns a byte, which is 0.3% of the job. Not built |
