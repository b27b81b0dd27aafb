# The shuffle transport

**The problem.** The real job has billions of shares of a few hundred bytes, and millions of (reader, source) pairs. So
the cost of a share and the cost of a request matter more than the cost of a byte.

**The design.** One request for each reader and source. The answer is a stream of chunks of 512 KiB, each a list of
pieces and then their bare bytes. A share costs one `pread`, one checksum and one slice of a shared buffer: no task,
no thread change and no allocation of its own, unless the reader has to stage on disk.

All figures below were taken on a 32-core machine that was busy with other work (load 70 to 500). They are CPU times,
and only those on one line can be compared.

## Reading the disk

Workers and a reader in one process, on loopback, with tasks that do nothing. CPU of both ends, two runs each.

| Case | Open the file for each share | Keep it open, read on a blocking thread (`0facfe0`) | Try the page cache first, on the I/O thread (`b55f732`) |
|---|---|---|---|
| 2,000 shares of 332 bytes a request | 6.2, 6.7 µs a share | 3.9, 4.2 | 3.9, 3.9 |
| The same, staged on disk | | 4.9, 5.2 µs a share | 5.2, 5.3 |
| 300 sources, one share of 1.2 KB each | | 224, 252 µs a request | 125, 133 |
| Shares of 8 MB | | 1.47, 1.49 ns a byte | 1.13, 1.16 |

So up to 4,096 outputs keep their descriptor. There is no eviction: readers sweep over all outputs, which is the case in
which least-recently-used never hits. `RWF_NOWAIT` lets the I/O thread read without the risk of holding up a heartbeat.

## A crowd

The nightly job on 1 million scans, 100 worker processes, `partitions=600`, with both settings varied in one build (the
result is `87e0f96`). User and system seconds:

| I/O threads | Pooled connections | First run | Second run |
|---|---|---|---|
| 2 | 32 | 46.9 | 46.6 |
| 1 | 32 | 32.6 | 44.1 |
| 1 | 128 | 24.1 | 33.1 |

The profile was flat: connecting, closing, and threads waking each other. We took the last line. The pool cannot grow
with the cluster, so at 1,000 workers most requests still open a connection ([revised since](at-scale.md)). Readers close with a reset, which leaves
nothing in TIME_WAIT.

## Tiny shares

With `partitions=10000` on 10 million scans, 43% of the workers' CPU was the binary search of `Output::spans`. The
test above had hidden it, because its outputs had four buckets. Each search is in another output's index, so every step
missed the processor's cache. A bitmap with a count for each 64 buckets misses once.

Run side by side on 12 workers, the job took 545 s of CPU with the search and 374 s with the bitmap (`b184b7e`). Its
tasks account for only about 40 s of that. Four fifths are still the I/O thread, and its two largest items are finding
each output and finding the bucket in it. At 3,000 partitions on 4 workers the two builds were equal, at 36 s.

Each task also decoded its stage's plan, with 10,000 cuts. Now the first on a worker does it for all (`1046a00`).

## Not done

Outputs are not merged on the worker, and nothing here was measured with a cold page cache. There a share costs a seek,
unless readers of neighbouring buckets come close together in time.
