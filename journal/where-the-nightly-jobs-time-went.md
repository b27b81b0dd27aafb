# From the baseline to 0.7 µs a scan

The first commit that ran the nightly job end to end is bc646f9, tagged `baseline`. Its Local run took 12.66, 16.12
and 14.57 s, with 177, 235 and 212 s of CPU, and was exact. Alternately with it, e17ff4d took 5.04, 7.72 and 7.02 s,
with 74, 115 and 104 s of CPU. Most of that gain is [the JSON reader](json-lines-by-shape.md). The rest is below.

Stage CPU below is in ns a scan, from single runs of 20M scans on 4 workers, on a machine so loaded that only large
differences mean anything.

| Bottleneck | How we knew | Change | Before | After |
|---|---|---|---|---|
| Summaries sorted each piece only to find its ends | 1.5 s of CPU for 21 rows of output | Find the first and last peers in one pass (818f380) | 183 a row read | 25 |
| Tasks of 40 MB missed every cache, and faulted in fresh memory | Zeroing pages was 20% of the profile | Size tasks as the square root of the shuffle, from 16 MiB; radix sort (818f380) | 310 in the window stage | 192 |
| The writer gathered five columns at random from a 20 MB buffer | `encode_values` was 5% of the profile | Scatter each column once; search the cuts for a whole batch in step (5119229) | 205, 211 in the join stage | 194, 196 |

The last is a smaller gain than its share of the profile promised, since the scatter has its own cache misses.

**A hot tie cost a microsecond a row.** `sum(x) OVER (PARTITION BY key)` took 1.85 x its uniform twin, and the events
put all of it in the producing stage: 46 s of CPU against 17. With no ORDER BY, routing compared empty slices, and
`memcmp` of an empty slice at no real address is very slow on this Xeon. Comparing by iterator made it 22 s (daf3cdf).

**Tried and dropped: compiling for AVX2** (`target-cpu=x86-64-v3`). Local run on a quiet 32-core EPYC, alternately,
in seconds: 5.92, 5.74, 4.88 without and 5.09, 5.40, 4.64 with; DuckDB's time over ours was 2.31, 2.58, 2.60 and
2.51, 2.41, 2.77. That is inside the noise, and not worth a binary that dies on an older processor.

**Finding a row's cut took 150 instructions.** Routing was 4% of the job and a quarter of a relay's writer, nearly all
in a binary search of 128-bit prefixes whose eight lanes did not fit the registers. Laid out as a tree, a step is a
comparison and an addition (2796dd4), and the search fell from 25% of a benchmark of the writer to 6%. **The whole job
did not show it**: nine runs each on a quiet machine had medians of 5.78 s before and 5.68 s after, within the noise.

**Tried and dropped: small tables for a partial aggregate that does not shrink.** Flushing at 4 MiB in place of 64 cut
`SELECT DISTINCT *` by an eighth, left three distinct counts as they were, and made two other groupings 4 to 24% dearer.
Choosing between the sizes from the first rows would misjudge keys that repeat in long cycles, for little gain.

**What is left.** Of 4.9 s, the scan is 2.5 (zstd, and the parser about as much again), the join 0.95, summaries 0.15
and the window with its aggregate 0.95. Outside the scan no function has 4% of the profile.
