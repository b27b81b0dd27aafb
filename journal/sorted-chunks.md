# A shuffle's rows wait in sorted chunks

**Problem.** At 40 TB a task writes five million rows to 32,768 buckets. The writer [put each row straight into its bucket's page](rows-to-memory-and-back.md), and the lines
that were being filled took 2 MiB, so nearly every row missed the cache. With blocks of 150 rows, a list's set-up also weighed about as much as its values. Writing both shuffles was a fifth of the job, and
[four times its floor](twice-as-fast.md#today-beside-the-floor).

## The choice

- **Lanes.** Every column becomes one or two lists of 64-bit integers, and NULLs are bits of one more. So nothing that moves rows knows a type.
- **Chunks.** About 16,000 rows at a time are packed into as few words as *their* ranges need, sorted by bucket, and kept. A scan's row takes 18 bytes, where it took 33.
- **Windows.** At the end, a few buckets at a time take their rows from every chunk. Both steps stay in the cache, and memory is written and read once, in order.
- **Stripes.** A block packs eight values with one shift of a vector, at any width, in place of 58 scalar loops. It takes the same bytes. The packer reuses its buffers.

[The trial before it](twice-as-fast.md#packing-a-row-before-it-is-scattered) packed rows into 128 bits with one frame for the whole run. It lost in the first shuffle, whose ids outgrow any frame, and did nothing for text.
A frame for each chunk cannot be outgrown, and has no limit of width. Sorting each chunk fully, and not only into groups of buckets, costs one more pass. But any range of buckets is then
one slice of every chunk, so a hot bucket needs no case of its own and no more memory.

## The figures

The rows are those of `crates/shuffle/examples`. All three writers were compiled into one program, and took turns nine times. A figure is the median of a thread's CPU, in ns a row, with freed memory kept.
The EPYC had a load of 90 on 32 threads, so compare only within a line. The first two lines are from the middle one of three such runs, by its gain.

| Rows, buckets and run | Writing: before | With stripes alone | **And chunks** | Reading: before | **After** | Bytes: before | **After** |
|---|---|---|---|---|---|---|---|
| The first shuffle at 40 TB | 47 | 46 | **32** | 8.9 | **7.3** | 8.98 | 8.98 |
| The second, with its routing | 75 | 79 | **61** | 8.4 | **7.1** | 8.26 | 8.26 |
| Five integers, 16, 8 MiB | 24 | 23 | **17** | 5.4 | **4.3** | 7.94 | 7.94 |
| The same, 650, 20 MiB | 29 | 26 | **21** | 6.0 | **4.9** | 8.08 | 8.06 |
| The same, 8,000, 32 MiB | 41 | 40 | **29** | 9.2 | **6.1** | 8.68 | **8.50** |
| With two texts and floats, 16, 8 MiB | 57 | 58 | **54** | 20 | 24 | 16.58 | 16.59 |
| The same, 8,000, 32 MiB | 147 | 140 | **91** | 45 | **30** | 20.30 | **19.45** |
| The same, 32,768, 288 MiB | 113 | 107 | **94** | 34 | **30** | 18.89 | 18.89 |

The second shuffle's other two runs went from 57 to 44, and from 53 to 58. So its gain is less sure than the first's. Wide rows in few buckets read more slowly here, and slightly faster in an earlier run.
Small runs hold more rows, so their blocks are larger and take fewer bytes. **With few buckets the whole job hardly gains:** 40 million scans on three workers took 30.6 s of CPU against 31.6, in one run side by side.

**Wrong guesses.** Counting instructions promised 25 ns in all at 32,768 buckets. The profile is now flat: the windows' scatter has a sixth of the writer, and the sort a twelfth. And
stripes were to save 3 ns of writing. They save about 2, and help the reader as much.

**AVX-512 must be asked for loop by loop.** Given it everywhere, the compiler made gathers of strided loops. A least-and-most over groups of 16, written to spare a scalar tail, became the writer's hottest function. The plain loop took under a third of its share.
So `with_widest_vectors` is only for plain lists.

## What did not help, and what is left

| Idea | Result |
|---|---|
| JSON's integers by multiply-add vectors, and its patterns compiled for AVX2 | 0.97 of the parser's time on the scans of 40 TB, and 1.03 on those of a small run. The code is in the commit "Try vectors for the digits of JSON's integers" |
| Fewer bytes in the first shuffle | Rice codes for the ids' steps, exact ranges and shorter headers would save about 4 of its 72 bits, by calculation. At 5.5 ns a byte at each end, that is about what they would cost |
| Copies between the download, the decoder, the parser and the writer | All copies and zeroings of 512 bytes or more come to about 20 ns a scan, timed by caller. The largest is out of zstd's window, at 3 ns, and no other has 2 |
| Finding a row's bucket among 32,768 cuts | About 17 ns, nearly all in misses of the cache. Keys of 64 bits in place of 128 would halve its tables. Not tried |

The parser is at about 70 ns. Its largest parts are finding where lines end, which is one chain of loads, and integers of uneven width, at about a seventh each.
