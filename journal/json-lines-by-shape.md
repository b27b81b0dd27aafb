# Reading JSON lines by their shape

**The problem.** The nightly job should take about 1.1 µs of CPU a scan, and decompressing alone takes 0.145. The
reader must also reject every malformed line, in the columns that a query leaves out as well, or the count of skipped
lines would depend on the query. Arrow's reader cannot skip a line at all.

**Measured** with `crates/tables/examples/scan.rs`: 6.7 million of the generator's scans in six zstd files, one
thread, CPU time of the process, decompression included. The machine (a Xeon, default target) was heavily loaded, so
these are the median and range of three runs. The two builds of ours ran side by side.

| Reader | Commit | 5 columns, µs a line | All 10 columns |
|---|---|---|---|
| Decompressing alone | | 0.145 (0.143 to 0.149) | |
| arrow-json 59.3, which checks only the columns it builds | | 0.75 (0.73 to 0.75) | 0.68 (0.68 to 0.69) |
| jiter for every line | 751cfa2 | 0.93 (0.75 to 1.04) | 0.85 (0.74 to 0.85) |
| **Shapes, with jiter behind them** | 617757f | **0.315** (0.307 to 0.321) | **0.308** (0.307 to 0.344) |

Five columns ran first and paid for touching fresh memory, which may be why they are no faster than ten.

**A wrong guess.** jiter was expected to be enough, since it takes five fields out of a scan in 0.21 µs by skipping
the rest. A reader for any schema has to find each key among the columns, check the types of all ten values, parse
the timestamp and check the encoding, and ours came out slower than Arrow's. The largest items in its profile were
parsing keys and comparing them. It was not tuned, because that work can be avoided altogether.

**The choice.** A line that jiter accepted, with its values cut out, is a *shape*. The next line is compared with
it 16 bytes at a time, and the values between are read eight bytes at a time (`text/shape.rs`, `text/quick.rs`).
A null, an escape or a nested value goes to jiter alone. A line that fits none of four remembered shapes goes to
jiter whole. Only jiter ever calls a line malformed, so there is one definition of that, and a seeded fuzz test holds
the two paths together against serde_json. There is no `unsafe`, and nothing depends on the processor's features.

**Its limit.** A file whose lines have no common shape is read at jiter's pace, plus up to four failed comparisons a
line. That was not measured.

**What is left.** In the profile of the five-column run zstd is now larger than the parser.

**Line numbers cost nothing** until one is needed. The reader keeps only byte offsets, and for an error it reads the
file again and counts. That also gives the true number in a piece from the middle of a file.
