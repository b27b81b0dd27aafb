# Reading JSON lines in groups

**Problem.** The scan is half of the nightly job's time. In its profile, on 11.7 million scans, zstd had about 38% and
[the parser](json-lines-by-shape.md) 34%. Moving bytes inside the process was not the trouble: on Long, the workers used
only 5% more CPU than their tasks did, and the rest of the machines' CPU was outside them.

**How it was measured.** The parser alone, old and new in one program, taking turns 61 times over 90,000 lines in blocks
of 128 KiB. The machine's other hardware threads were busy, so the count of instructions mattered more than waits. Each
figure is the median ratio to the old parser, which took 139 ns a line for six of the ten columns.

| Parser | Six columns | All ten |
|---|---|---|
| One field of 64 lines at a time | 0.89 | 0.98 |
| With patterns, left to the compiler to vectorize | 3.72 | |
| With patterns, using the `wide` crate | 0.72 | |
| Matching apart from converting, patterns learned in every group | 0.66 | 0.85 |
| **Patterns learned in one group of 16** | **0.69** | **0.88** |

**A wrong guess.** Dispatching on each field's type, and waiting for each value's length, were thought to be the cost. Taking
both away gave 11%. An integer took some 75 instructions wherever it was read, most of them to find where it ends.

**The choice.** Values mostly keep their width, so a *pattern* gives each byte of a key and its value a range, and three
vector steps check them all. What does not match is measured as before, and a line that does not fit the shape is parsed
alone. Still only the full parser calls a line malformed. `wide` is held at 0.7, since later versions add features to a
crate that others share.

**Other data.** These are the same lines, rewritten:

| Lines | Learned in every group | In one of 16 |
|---|---|---|
| Four integers, a string and a float of random widths | 1.08 and 1.14 | 1.00 and 1.07 |
| Four shapes, equally common | 1.03 and 1.03 | 1.03 and 1.03 |

So the rarer lesson was kept, though it is a little slower on the scans. Irregular data pays up to 7% of the parser's time.

**In the whole scan**, with zstd and a small aggregate, the process's CPU went from 4.36, 4.38 and 4.45 s to 3.78, 3.83 and
3.82, in turns with f2a942f. That build still learned in every group.

**The old fuzz test could not see this code**, since its lines are too unlike to be grouped. A second one changes only the
digits of one line, and damages a few. It fails if a pattern lets a number start with a zero.

**What is left.** zstd is now much the largest part. Its checksum is 4% of the scan and must stay, and the copy out of its
window, another 4%, could be saved only through its unstable interface. A timestamp takes 21 ns, and has no pattern.
Compiling zstd with `-O2`, or for AVX2, changed nothing: 152 and 157 ns a line against 154.
