# Sixteen zstd blocks at once, and JSON's odd lines

**Problem.** The scan is 60% of the night. In a profile of one worker on one core, with 13 million scans from `test-s3` and 32,768 buckets, a row took about 235 ns beside the first touch
of fresh memory. zstd had 118 of them, JSON 55, `memmove` 12, the download 20 and the shuffle's writer 15. [Earlier work](a-cheaper-scan.md) had left the decoder waiting for its own look-ups.

**How it was measured.** The old and the new code were compiled into one program, and took turns 21 to 41 times. Ratios are medians, and move by about 0.01. The Xeon (Emerald Rapids) had two
speeds, probably as a core's other thread was idle or busy: the old decoder took about 105 or 180 ns a row. Figures are for the idle core unless they say otherwise.
**On a cluster of EPYCs, whose gathers are slower, the scan [gained only 1 to 4%](the-fifth-run-at-40-tb.md).**

| ns a row of the whole scan task, all builds on one core at once | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 246 | 319 | 247 |
| The decoder | 223 | 287 | 222 |
| And the parser | 215 | 283 | 215 |

So the task takes **0.87 to 0.89** of its CPU. That leaves out the download's threads, which did not change.
The whole job, on 40 million local scans and six workers, took 17.1, 17.5 and 16.9 s of its tasks' CPU, in turns with 19.3, 18.1 and 19.5, and gave the same rows. The load was too high to compare wall times.

## The decoder

A block needs only the tables of the block before, and three recent offsets. So [`lanes`](../crates/unzstd/src/own/lanes.rs) decodes the sequences of up to 16 blocks that are already in the input, one in
each lane of an AVX-512 vector. Markers stand in for the three offsets. It consumes no input, so the bytes that a sample has read, and thus plans, are the same on every processor.
A block that it cannot take goes the old way, which alone reports faults.

| Step, on the job's scans | Time over the old decoder's |
|---|---|
| Lanes, and then the old loop's copies | 0.92 |
| Copies whose places have 16 bits and so need no checks, a transposition in registers, and an XXH64 of our own | 0.875 |
| The checksum's steps inside the loop of copies | 0.805 |
| A lap of the ring begins with the last line's start, so that one block in five is no longer copied for the parser | **0.80**, and 0.74 to 0.80 on a busy core |

| Idea that was not kept | Result |
|---|---|
| Leaving the checksum's four sums to the compiler | It put them in one vector, whose product takes about 15 cycles. Hence `in_register` |
| Vectors multiply the checksum's input beforehand, to halve the loop's products | 0.02 worse. They took as long as they saved |
| Fetching a lane's bits a step ahead, so that no step waits for them | Nothing. **We had guessed at latency**, but the five gathers of a step are bound by their number |
| Tables of 16 bits, so that all 16 fit the nearest cache | Not built. With the tables forced into that cache, as an experiment, the lanes took about 17 ns in place of 22 to 25 |
| Dropping any of the three prefetches; copying 32 bytes in place of 64, as an experiment | 0.02 at most |
| Finishing each stream of literals with the quick loop | Nothing |

| Other files | Time over the old decoder's |
|---|---|
| The scans at levels 3 and 9, and as CSV | 0.83, 0.79, 0.93 |
| Four other kinds of JSON, at level 3 | 0.84 to 0.88 |
| A program; source code and prose | 0.93; 1.01 |
| With AVX-512 but without lanes; with AVX2 alone | 0.99; 0.99 to 1.02 |

Ice Lake has the instructions, but a mend of its microcode is reported to make gathers several times slower. We could not try one, so it goes without lanes.

**It costs** about 650 lines, two gathers in unsafe code whose indexes are clamped, and 128 bytes for each sequence of the longest block. That is 0.75 MB for the scans, and 5.6 MB at most.
**What is left**, in ns a row: the lanes 25, copies and checksum 25, literals 13, tables and codes 12, placing 6, and the copy of the input 4. The checksum's products alone need 17 on this processor.

## The parser

Without its 1% of odd lines the job's text took 35 ns a row, and with them 48. Each started the full parser three times, for a nested value and two escapes.
[`skip`](../crates/tables/src/text/skip.rs) now measures any value of an unknown key, and reads the usual escapes. So such lines can also stay in their group.
No pattern is learned from those values, since its ranges would let a wrong escape or a leading zero pass.

| Lines | Some columns | All |
|---|---|---|
| The scans | 0.89 | 0.93 |
| A log whose free text has escapes in one line of 20 | 0.75 | 0.91 |
| An unknown nested object in each line, and `\u` in half of them | 0.46 | 0.58 |
| UUIDs, times and prices; two integers | 0.97 to 1.02 | 0.97 to 1.04 |

Asking only once for the processor's features gives 0.025 of that. The rest of the profile is flat, and these were not kept:

| Idea | Time over the old parser's |
|---|---|
| AVX-512 in the search for line ends, which waits for the second cache | 0.99 |
| Compiling all the vector loops for AVX-512 | 0.98 |
| Prefetching the next group's text between fields | 1.03 |
| Not validating a column of ASCII again, which needs unsafe code | 0.99 |

## Did the fixes cost the local job?

Hardly. One run of 40 million scans on six workers took 4.0 s. Planning took 79 ms, and the last task with the commit 100 ms. Traced on a loaded machine, another run had 22 syncs, of 60 ms in all.
Parquet's page checksums and the confirming of inferred text are not among the 90 largest functions. But the job declares its JSON columns, so it says nothing about inferred ones.

- **The checksums of small local files** are read on several threads, which used 70 ms of CPU during planning, and each of which touched a fresh buffer of 1 MiB. With 64 KiB, planning takes about 30 ms less CPU.
- **Local reads** took 30 ns a row on the I/O threads, a quarter of it to wake them. We let the reader copy cached chunks itself. Under load that saved about 1% of the scan, for 25 lines. **Not kept.**
- **The kernel's first touch of fresh pages** was 10% of that job's samples. It came in bursts, mostly in the workers' own processes and after the scan. We changed nothing there.
