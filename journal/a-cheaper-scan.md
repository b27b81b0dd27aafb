# A cheaper scan: wide vectors, and the decoder's waits

**Problem.** The scan is 950 s of [the night](where-the-nights-time-goes.md), and its tasks take 390 ns a row. On a real worker zstd had 31% of the core, JSON 17%, `memmove` 3%, the
download 5%, and fresh pages for the output 5%. A task of 20 million rows and 32,768 buckets, from `test-s3`, had the same proportions here.

**How it was measured.** The old and the new decoder and parser were compiled into one program, and took turns 31 to 101 times on one of the job's files, in blocks of 128 KiB. Their columns were
compared. The Zen 5 had two speeds, probably as a core's other thread was idle or busy: the old decoder took about 98 or 155 ns a row, and the parser 61 or 105. The cluster's figures are
like the slower. Ratios are medians, and move by about 0.02.

| Time over the old code's | Idle | Busy |
|---|---|---|
| The parser | 0.70 | 0.75 |
| The decoder | 0.94, before the change to its literals | 0.85 |
| Both | | **0.81** |

Parsing in the decoder's window came after these, and is not in them. With it, the whole program scanned 35 million rows from `test-s3` into a small aggregate, beside cffc6036 on one core
at the same time. Its tasks took 281, 305, 269 and 260 ns a row, against 352, 373, 323 and 325, which is **0.81**, and the answers were the same. That build had others' changes to aggregates
too. On separate cores the ratio ranged from 0.75 to 0.98. No gain was measured on a cluster, or on another processor.

## The parser

No one loop was to blame. [Patterns](json-lines-in-groups.md) fail where an id has nine digits or ten, and an integer that is measured took 75.
[`vectors`](../crates/tables/src/text/vectors/mod.rs) now has AVX2 loops over a whole group. They have no branch on the data, and what they are not sure of goes to the old loops.

| Step | Idle | Busy |
|---|---|---|
| Loops for the ends of lines, patterns, integers of known and unknown width, and times | 0.78 | 0.82 |
| A loop for short strings; a group's other steps compiled for AVX2; four strides to a turn in the search for line ends | 0.76 | |
| No scratch arrays that must be zeroed for each group | 0.68 | 0.75 |
| Blocks of 64, 32 and 16 KiB, after the first step. **Not kept** | 0.79, 0.93, 1.12 | 0.80, 0.91, 1.13 |
| Skipping to each line's likely end with prefetches, after the first step. **Not kept** | 0.04 worse | 0.05 worse |
| Loading vectors through `_mm_setr_epi8`, to do without `bytemuck`. **Not kept** | | 0.07 worse |

Small blocks were to keep the text in the nearest cache. But each block ends in a short group and a line for the full parser, which cost about 2 µs.

| Other lines, all columns | Time over the old parser's |
|---|---|
| Two short integers | 0.61 to 0.70 |
| Numbers and text of random widths | 0.62 to 0.67 |
| A log with free text | 0.69 to 0.73 |
| UUIDs, times and prices | 0.78 to 0.94 |
| Two orders of keys, equally common | 0.86 |
| Sensors: 19 digits, signs and many nulls | 0.96 to 0.99 |

The loops work on 64 lines however few count, so they are left out for a group of under 22, as in a table of over 50 columns. Times in nanoseconds, negative integers of changing width and floats
take the old loops. The job's 1% of odd lines now cost a sixth of the parser.

## The decoder

A row is 9.1 sequences. Each took 100 instructions, and a third of the loop's samples were on the load of a match. **We guessed at the instructions, then at that load, and each by itself was wrong.**

| Design, busy | Time over the old decoder's |
|---|---|
| Vectors resolve the repeated offsets and place every copy, which leaves 62 instructions | 0.95 to 0.98 |
| That, prefetching matches or the text to come | 0.95 |
| That, with every match and every target forced into the nearest cache, as an experiment | 0.99 |
| That, with no copying at all, as an experiment | 0.85 |
| One pipeline, in groups of eight, with the vectors' work inside the loop. **Not kept** | 0.99, and 0.96 unrolled |
| The first, with two steps less between one look-up of a state and the next, and tables filled without branches | 0.93 |
| That, prefetching the match 16 sequences on; its second cache line; the text to come | 0.91; 0.90; 0.89 |
| The pipeline with both remedies. **Not kept** | 0.975 |
| AVX-512 for the loop and for the lengths | 0.03 better |
| Literals that are stored without a shift, and whose place is masked once a round | About 0.02 better |

The loop had two limits, and each hid the other. Following the states alone took 18 cycles a sequence, since each look-up waits for the three before it. Once that was shorter, the match's
load was the limit, and prefetching, which had [failed before](a-zstd-decoder.md), began to pay. Filling the tables without branches gains about 0.025 by itself. The pipeline
is in the commit "Try one pipeline for zstd's sequences, in groups of eight".

**The checksum and the copy out of the window** were a sixth of the decoder.

| Idea | Result |
|---|---|
| Hashing while copying, in pieces of 64 to 512 bytes | 0.99 to 1.03. The copy waits for its target's cache lines, and not for instructions |
| **Parsing the text where the decoder has it** | 0.04 better, and the parser 0.02, in a trial that dropped the lines between blocks. **Kept**, and not measured apart as built. One block in five spans the window's end, and is copied as before |
| Hashing with AVX-512 inside the loop of sequences | 0.035 better when busy and 0.08 when idle, in a trial with a dummy hash. **Not built**: it needs an XXH64 of our own, for about 2% of a task |

## The floor, and what is left

These are estimates. Nine sequences at 11 cycles, the least that a state's look-up allows, are 30 ns. The checksum's multiplications are 10, literals 8, and the parser's loops about 250 instructions, or 20. So an idle
core needs about 70 ns where it now takes about 130. To go under the first 30, two blocks must be decoded side by side. We estimate 5% of the decoder for that on a busy core, and did not build it. [Later work](sixteen-blocks-at-once.md) decodes sixteen.

The download is 7% of a task on loopback. A sixth of that is the kernel's copy, and an eighth is ours into chunks. Without ours the kernel would copy into cold memory, so we left it. The
other copies that remain, of a block's input and into the columns, are 1.5% each, and also wait for memory.

Scanning while files are still listed is [still not built](one-job-of-400-tb.md), for the same reasons. It could save the night only a part of the 27 s that lie outside its large stages.

**From Parquet the reader cannot close the gap by itself.** To go from 1.3 times DuckDB's speed to 1.6, the job must lose 19% of its time. In one profile of 20 million scans on four workers, in files
that we wrote, the reader's own functions had 9%, of which Snappy had half. All of `memmove` had 7%, the shuffle 20% and the kernel 23%. We changed nothing there.
