# What an operator would copy is measured first

**Problem.** Three ways past `--memory` were known: a window that repeats a wide value, a wide row that is unnested or
joined after narrow ones, and a huge Parquet page. We ran over 60 hostile queries, each on a fresh worker of 512 MiB with
one slot, and found more. A watcher stopped any process at 1,500 MiB. `benchmarks/run overruns` keeps several.

| Query | Peak MiB at 1bc1e21 | After | Remedy |
|---|---|---|---|
| `first_value` of 200 KB over 30,000 rows | failed: offset overflow | 95 | Picks |
| A sliding `max` of the same | over 1,500 | 96 | Picks |
| `string_agg` over a partition | over 1,500 | 97 | A frame at a time |
| A list of 20,000 beside its own items | over 1,500 | 100 | Picks |
| A join that meets a 200 KB row late | over 1,500 | 154 | Gears |
| One page of 900 MiB | 961 | 83, refused | Weigh pages |
| Six columns in DuckDB's largest pages | 679 | 270 | A column at a time |
| 4,000 wide rows among a million, in small pages | 1,088 | 193 | Start again with shorter batches |
| The same from a dictionary | 1,083 | 91 | Read its longest word |
| A constant of 900 KB in a `CASE` | over 1,500 | 126 | Fewer rows for wide constants |
| 3,000 regular expressions from a column | over 1,500 (half way through this work) | 220 in the first 40 s | Weigh patterns |
| A running `approx_distinct` | over 1,500 | 326, refused | Count its states |

One run each, on a loaded machine, just before the commit that adds this entry. Twenty such queries at once peaked at
393 MiB with one slot, and at 356 with four.

**Options.** A last line of defence would have covered the ways that we have not found. None was built: an allocator may
not unwind, and a thread that is stopped in one keeps its memory and locks ([as before](huge-queries.md)). Serving large
blocks from a mapped file would let any query go on, but would turn a mistake into a full disk. So we measure.

- **Picks.** A window or an unnest gives each row a place among some values, and one function copies them out, a
  measured batch at a time. That replaced DataFusion's unnest, which copies a row for its whole list at once.
- **Gears.** DataFusion's joins take a batch size once for each partition, and share the held side between partitions.
  So the streamed side is six partitions, and a row that is too wide begins the next. Joining row numbers and picking
  afterwards would be exact, but would keep streamed batches alive for as long as the join buffers their rows.
- **Pages.** The library has no limit on a page, so we read the first two fields of each header as it goes past. Whole
  and page-by-page reads became one path for that. Decoding as views went: it covered no lists, and trusted the bounds.

**Cost.** None that we could see. The old and the new build ran side by side, in seconds of the worker's CPU. Nightly, on
20M scans: 30.9, 25.8, 23.6, 24.2, 27.3 before, and 27.3, 24.7, 24.2, 25.6, 25.4 after. TPC-H at scale 10, once: 172
and 159. The new build also had a few changes to the planner.

**Found alongside.** Comparing 186 windows and unnests between the two builds showed that the *old* answers were wrong
for some frames in months. DataFusion assumes that a frame never moves backwards, and near the end of a month it does.
Those functions now use our frames, and equal DuckDB.

**What is left.** A join never returns to longer batches, nor does a row group. One row is not divided, so 900 calls of
`substr` on one value of 500 KB took a worker to 516 MiB. A page's header was believed, and run lengths or shared
prefixes could hide a few huge rows; [that was closed later](weighing-input-files.md).

**That hole is wider than we first thought.** With a value of 5 MB, 900 columns of `substr`, `ltrim`, `split_part` or
`CASE` took a 512 MiB worker to between 5 and 9 GiB (0bad4ec), while `replace` was refused at 125 MiB. So the excess grows
with the value, and one query can take a worker down. Counting each finished column of a projection against the budget
would close these cases, but not the arguments of one call. So we built [a fuse](the-fuse.md) after all.

**Later** tasks moved into [child processes](tasks-in-child-processes.md), and most of these forecasts were deleted.
