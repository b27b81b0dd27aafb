# Input files are weighed before they are decoded

**Problem.** [We weighed a Parquet page by its header](measuring-before-copying.md), and suspected that a file could
still ask for more. So we made files that do. Three of the Parquet ones are what pyarrow writes, given the rows.

Peak MiB of the process that suffered, with one worker of 512 MiB. A watcher stopped it at 2 GiB. One run each, of the
builds before and after the commit that adds this entry.

| File | Size | Suffers | Before | After |
|---|---|---|---|---|
| A gzip or a Brotli page whose header says 8 bytes | 3 MB, 0.6 MB | Worker | Stopped | 62, refused |
| One list of a billion items, as runs | 145 B | Worker | Stopped | 60, refused |
| A page of one value that counts a billion lengths | 102 B | Worker | Stopped | 60, refused |
| A dictionary that counts two billion words | 116 B | Worker | Stopped | 52, refused |
| 8,000 nulls of a fixed width of 1 MiB | 104 B | Worker | Stopped | 67, read |
| pyarrow: 1,800 values that share a prefix of 1 MiB, among short ones | 2 KB | Worker | Stopped | 75, read |
| pyarrow: 300 lists of 500,000 among empty ones | 4 KB | Worker | 1,802 | 75, read |
| pyarrow: 300 lists that repeat a long word | 3 KB | Worker | 529 | 72, read |
| Structs 200,000 deep | 1.6 MB | Coordinator | Stack overflow | 64, refused |
| 4,000 columns under a name of 1 MiB | 1 MB | Coordinator | Stopped | 66, refused |
| Three million columns | 44 MB | Coordinator | 1,984 after 30 s | 109, refused |
| CSV: a line of 60 million commas | 63 KB | Worker | 1,730 | 290, refused |
| JSON: 16 gzip files, each a list of 30 million zeros | | Coordinator | Stopped | 358, refused |
| JSON: a list of two million `{}`, of 250 fields | 6 MB | Coordinator | Stopped | 439, refused |
| JSON: 5,000 keys, then 100,000 lines of `{}` | 350 KB | Coordinator | Stopped | 136, still reading after 30 s |

**Options.** Refusing a page by its count of values would be simplest, but DuckDB writes honest pages of millions of list
items, which a short batch reads well. An allocator cannot [stop a thread](huge-queries.md). So we bound what one batch
can take from a page, and then do as before: start again with shorter batches, or refuse if one row is too much.

- **We decompress pages ourselves**, into the room that the header gave. The library is told that nothing is compressed.
- **The bound is rough first.** Levels and dictionary indexes are read only when the count of values alone does not
  show a page to be harmless. This replaced reading each dictionary twice to find its longest word.
- **A footer's schema is walked** before the library recurses into it, and large footers take turns on the coordinator.
- **Text** ends a batch by its count of values as well as by its bytes, and infers types without building a tree.

**Cost.** The machine was too loaded for times to mean anything, so these are the new code's shares of a profile of a
plain scan of four million rows: under 0.3% for numbers, text and pyarrow's lists, 3% for shared prefixes, and 5% for
DuckDB's large pages of lists. A zstd context for each page was another 2%, so each thread keeps one.

Of 82 files in Parquet's own collection of test data, both builds gave the same rows for 71 and failed on the same 10. The
last had [lost its rows](pinning-and-dividing-tables.md) before.

**What is left.** A footer is taken to grow eight times when parsed. We did not try to forge one that grows more, nor one
that our walk and the library read differently.

## A Delta table's log

The coordinator replays it with a library that weighs nothing. A forged checkpoint of 2 MB, with five million files, took
it to 6.7 GiB (df3c8dc).

A listing does not say which files the library will choose, so it is given a [store](../crates/delta/src/log/log_cache.rs)
that weighs each one on first use. A commit weighs its size. A checkpoint is first decoded by our own reader, and weighs its
size and its widest thousand rows. All its rows would be the wrong measure, since most can be tombstones that nobody holds.
Each live file adds its entry, and past 1 GiB the table is refused. A large commit of ours gets a checkpoint at once, so
that 32 of them cannot add up to that.

The forged table is now refused at 0.6 GiB. The library's batches are also no longer all kept, so loading an honest log of
400,000 files peaks at 337 MiB where it took 599, and from a checkpoint at 415 where it took 662.

**What is left.** One line of 300 MiB took 1 GiB, and would pass. So would a schema that is dear to the library. Each
replay has its own allowance.

**Later** tasks moved into [child processes](tasks-in-child-processes.md), and most of these forecasts were deleted.
