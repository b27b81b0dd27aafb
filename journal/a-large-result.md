# A large result on its way to the client

Ten million rows of seven columns are 571 MiB of Arrow. Printing them as CSV took 5.7 times as long as in DuckDB, and as JSON 10 times
(`benchmarks/run results`, 16 workers). The job itself ended after 0.5 s. The rest was one thread in the client, which decoded, formatted and wrote each batch in turn.

All times here are seconds, on a machine under a load of 50 to 130. So only the large differences mean anything.

| Change | Arrow | CSV | JSON | ADBC |
|---|---|---|---|---|
| Before | 1.1 to 1.7 | 4.9 to 6.4 | 9.2 to 10.7 | 0.9 to 1.8 |
| Decode and format on up to 16 threads, and write in order | 1.2 to 1.5 | 1.3 to 3.1 | 1.5 to 4.1 | |
| Make room for a whole answer before reading it. Growing it had been a fifth of the client's samples | 0.8 to 1.5 | No change | No change | |
| In Flight, decode without a copy, and read ahead on another task. **Dropped** | | | | 0.9 to 2.2, and the same CPU |
| DuckDB | 0.3 to 0.6 | 0.6 to 1.7 | 0.8 to 2.1 | 0.3 to 0.5 |

Batches are formatted side by side, and not whole parts. A part of 4 MiB that has one Boolean column is 190 MB of text.

**The target of 1.2 times DuckDB is missed**, and for Arrow this design cannot reach it. On a quiet machine DuckDB needs only 0.2 s, and we take 6 times that. The job alone takes longer than all of DuckDB's work, and its rows are
in `--state` before the first is fetched, so that they outlive the workers and the coordinator. The fetch then costs about as much again. Handing out parts while the job
runs would hide that. But a client could then have rows of a query that fails later, or of an attempt that does not count. We did not build it.

## The floor

Two steps follow each other, and each has a limit of its own. Both were measured once, with `dd` and 572 MiB, at a load of 26.

| Step | Rate | Seconds |
|---|---|---|
| The rows are written to `--state` and synced | 945 MB/s | 0.63 |
| The client writes them to one file, which Python maps | 2.5 GB/s | 0.24 |

That is about 0.87 s, where the quiet machine took 1.07 and the target is 0.22. So with this disk the floor is near 5 times DuckDB's time, which stores nothing.

| Way to a lower floor | Bytes a row, from 60 | CPU s to pack and unpack | Why not |
|---|---|---|---|
| Arrow's LZ4 | 44 | 1.2 and 0.3 | It doubles the tasks' CPU to save 0.16 s of disk |
| Arrow's zstd, at level -3 | 45 | 1.1 and 0.6 | The same |
| At level 1 | 28 | 2.1 and 1.0 | The disk's 0.29 s still miss the target, and the CPU is more than all of DuckDB's. It may pay for a client on a slow link |
| Handing out parts before they are synced | | | The client's 0.24 s still miss it, and a result would no longer outlive the coordinator |

The compression was tried in `pyarrow`, on a million of the rows. None of these was built.

## Less work in the client

The client's CPU seconds to fetch a finished result: four runs of each build in turns, at a load of 180. Each change bears on one format.

| Change | Before | After |
|---|---|---|
| Arrow's parts are passed on without being decoded | 1.18 to 1.40 | 0.76 to 0.92 |
| CSV's dates and times are written by our own code, its texts are copied once, and its numbers are not searched for quotes | 9.9 to 10.3 | 5.1 to 5.5 |

Both builds' wall times were mostly waiting for a core: 1.9 to 3.9 s and 1.5 to 4.3 for Arrow, and 11.4 to 14.1 s and 6.0 to 10.0 for CSV. Two more changes were too small
to see there. The client keeps four requests under way, where it waited for each four to end, and the coordinator no longer copies a part to append its checksum.
The ADBC driver alone takes 1.3 to 1.7 s of CPU, and all of DuckDB 2.2 to 2.6.

## Fewer copies on the way out

The coordinator decoded each part for Flight, only to encode it again, and the client copied all four of its answers on one thread. Each build had a cluster of its own, and they
took six turns at a load of about 60. These are the seconds after the job had ended: the least, the median and the most. Each change bears on one path.

| Change | Of | Before | After |
|---|---|---|---|
| Flight passes on the batches that fit a message, and reads ahead on another task | ADBC's fetch | 0.72, 0.92, 1.24 | 0.59, 0.66, 0.72 |
| | The coordinator's CPU, with the job | 1.56, 1.69, 1.76 | 1.39, 1.42, 1.54 |
| The client gathers each answer on a task of its own | Arrow to `/dev/null` | 0.19, 0.35, 0.46 | 0.15, 0.19, 0.51 |
| | Arrow to a file, as for Python | 0.27, 0.34, 0.59 | 0.25, 0.30, 0.56 |
| | CSV to a file | 0.50, 0.71, 1.53 | 0.44, 0.58, 1.40 |

At a load of 110 only the CPU and `/dev/null` still showed a gain. Python's whole call is no faster that we can measure, since it waits for the one file's writes.
The job before all this takes 0.5 s, so the target is still missed. Two more changes were dropped:

| Change | Median without | With |
|---|---|---|
| A task encodes its next part while the last is being stored, in room that it has reserved | 0.89 s for the job | 0.95 |
| The coordinator reads a part without zeroing its room, and checks it off the threads that serve clients | 1.42 s of its CPU | 1.45 |

## Packing it as a shuffle, and writing four files

The floor above has two steps, and both could be lowered after all. We had tried only Arrow's codecs. The shuffle's own takes these rows from 60 bytes to
22, where zstd reached 28. So a task now [packs](../crates/operators/src/packed_rows.rs) each part of flat columns, unless that saves under a quarter. The command unpacks on eight threads, and the
coordinator does so for other clients. And one file takes one write at a time: four threads that wrote 600 MB to one were no faster than one thread. So for Python the parts are dealt to four files.

These are seconds, with 8 workers: the least, the median and the most of five turns, at a load of 80 on 32 cores. "Before" lacks that day's other changes too, such as the column cache.

| | Until the job ends | The whole call | CPU of all processes |
|---|---|---|---|
| Python before | 1.88, 2.16, 2.63 | 3.72, 4.48, 5.00 | 6.7, 7.3, 8.6 |
| Packed, to one file | 0.87, 1.04, 3.40 | 2.69, 3.10, 6.37 | 3.9, 4.8, 7.7 |
| Packed, to four | 0.78, 0.95, 1.97 | 1.18, 2.06, 3.31 | 3.8, 5.1, 5.5 |
| ADBC before | 1.15, 1.59, 2.62 | 2.55, 3.59, 5.70 | 5.1, 5.7, 7.3 |
| ADBC, packed | 0.70, 1.01, 1.52 | 2.97, 3.72, 4.26 | 5.1, 5.3, 5.6 |
| DuckDB 1.5.5 | | 0.51, 0.96, 1.82 | 2.0, 2.3, 2.7 |

At that load only the bytes, the CPU and the halved job are sure. **ADBC gained nothing that we can measure**, since its driver reads one stream.
Several endpoints would let it read side by side. We did not build that: many programs read only the first endpoint, and would lose rows without a word.
Nor do we skip the sync, since a result would then not outlive a loss of power.

A stored part outlives an upgrade, so the format of blocks is now a stored one. A unit test reads a part that was made on that day.
