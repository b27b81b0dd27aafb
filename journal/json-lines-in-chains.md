# Reading JSON lines in chains, and what is left in the scan

**Problem.** Since 31a55ce the nightly job had gained 15% from Parquet and [nothing from JSON](the-nightly-jobs-roofline.md#all-together-on-a-quiet-machine).
We suspected the readers' new checks, and hoped for 53 ns from layouts of whole lines. **Both guesses were wrong.** The parser now takes a fifth less, which is under 3% of the job.

**How it was measured.** Each version of the parser was compiled into one program, and they took turns 21 times over 100,000 lines or more, in blocks of 128 KiB. Their columns were
compared. A figure is the median ratio to the parser at b8d2858, for a few columns and for all. The Xeon was so loaded that a line of scans took from 68 to 145 ns, but a ratio moved by only about 0.03.

**Nothing had become slower.** Six columns of the scans took 69 ns at 31a55ce and 68 at b8d2858, and zstd's version is the same.

| Lines | Stencils, in place of patterns | Shorter loops | Shorter loops and **chains** |
|---|---|---|---|
| The scans | 1.02, 0.90 | 0.91, 0.92 | **0.79, 0.88** |
| A log with free text | 1.26, 1.16 | 0.94, 0.95 | 0.85, 0.90 |
| Numbers and text of random widths | 0.93, 0.99 | 0.91, 0.94 | 0.91, 0.96 |
| UUIDs, times and prices | 1.31, 1.19 | 0.94, 0.96 | 0.85, 0.90 |
| Sensors: 19 digits, signs and many nulls | 1.18, 1.11 | 0.97, 0.95 | 0.90, 0.96 |
| Two orders of keys, equally common | 1.02, 0.99 | 0.93, 0.98 | 0.90, 0.93 |

**Stencils** are the trial's layouts, made portable and general: 16-byte vectors, no `unsafe`, and wanted floats, Booleans and nulls too. A hash of a line's length and commas selects a range
for each of its bytes. They replaced [the patterns of single fields](json-lines-in-groups.md). Finding the stencil, and looking up each value's place, cost what the patterns had. And one
irregular field takes the whole line off the fast path. They were not tuned further, nor tried with AVX2, since that would not mend the logs. The code is in the commit
"Try stencils of whole JSON lines in place of patterns".

**Shorter loops** were measured only together. The loops for the usual fractions of a second had called one shared closure, which lost their constants. A short string and an unwanted float are now
measured by vectors, a group's strings are copied in one loop, and times without a pattern use the remembered dates too.

**Chains** take what was good in stencils. Neighbouring patterns that seldom fail are joined, and checked in one pass. A line that fails is tried field by field, so free text only ends a chain. They
are the same code as a single pattern.

A whole query over two million scans, with its processes' start, took these seconds of user CPU, in turns. The answers were the same.

| File | b8d2858 | Now |
|---|---|---|
| JSON, zstd | 1.25, 1.21, 1.21 | 1.14, 1.10, 1.15 |
| JSON, gzip | 1.29, 1.33, 1.43 | 1.31, 1.33, 1.28 |
| CSV, whose reader did not change | 1.83, 1.87, 1.98 | 1.76, 1.83, 1.85 |

So noise is about as large as the gain. Uncompressed CSV costs more than compressed JSON, and we have not looked into why.

**A bug on the way.** A pattern had always needed 48 bytes of text, and the conversion of integers silently relied on that. With shorter patterns, an integer in a group's last bytes became 0. The fuzzer
missed it in 150 seeds, since its integers came first in a line, and an unrelated test found it. The conversion now reports what it cannot load, the fuzzer shuffles its keys, and a test puts values near a file's end.

## What did not help

| Idea | Result |
|---|---|
| Finding an integer's end by a vector | 0.93 on random widths, 1.00 on the scans, and up to 1.09 elsewhere |
| Not touching a group's cache lines first | About 1.04, under heavy load |
| zstd's decoder that prefetches (`ZSTD_FORCE_DECOMPRESS_SEQUENCES_LONG`) | 211 ns a line, against 172 |
| zstd with `-march=native`, without vectorizing, or with early scheduling; Debian's 1.5.4 | 167, 170, 173; 166 |
| zstd's Rust port, `libzstd-rs-sys` | 1.05 to 1.08 of the C library's time |

## The floor

These are shares of the job's CPU at b8d2858, in one profile of 20 million scans on four workers.

| From JSON | Share | From Parquet | Share |
|---|---|---|---|
| zstd's sequences and their tables | 22% | Snappy | 6% |
| zstd's checksum | 3% | The Parquet library's decoders | About 3% |
| The parser | 13% | Copies out of the kernel, the shuffle's included | 1.5% |

Two thirds of the JSON scan are inside libzstd, and no setting moves that. **A parser that took no time would leave the job at 0.87.** The one large gain that we know of is still
[a decoder of our own](the-nightly-jobs-roofline.md#what-was-not-built), at a tenth of the job. The Parquet scan is a tenth of its job, nearly all in libraries, and we left it alone.

From a store, each downloaded byte is copied once more, into chunks of 1 MiB. All copying on the I/O threads was 1.1% of a real worker's profile, which bounds that gain. It was not tried.
