# Split windows: summaries as weighted rows, in place of a carry for each function

**Problem.** A piece of a hot key needs something from the other pieces: rows before it for `row_number`, the
straddling peer group for `rank` and RANGE frames, neighbours for `lag`, states for running sums. The known scheme has
a different carry for each of seven families, and a stage that folds them.

**Choice** (61f82fd). A piece's summary is its own sorted rows, with every stretch that no outsider can see into
collapsed to one row with a weight and aggregate states. Each piece sorts the others' summaries in with its rows and
evaluates as usual. No function has carry code, and whole keys are the case with no summaries.

Aggregates over frames use one method for every frame: the frames' ends cut the rows into units, and a segment tree
over the units is built a level at a time with DataFusion's vectorized accumulators. A summary's row is one more state
to merge. DataFusion's own window operators could not be used: they export no state for ranks, and make a `ScalarValue`
for each row.

**Not built: summaries made by the producers.** With cuts known beforehand, the producing tasks could count rows for
each piece, and the second read would go. But that is maps x pieces summaries, and does not work for `dense_rank` or
`lag`. For windows of counts it [was built later](counting-while-shuffling.md).

**Running totals took log n merges a row.** We found this by running 31 queries of other kinds beside DuckDB and
profiling the dearest. Neighbouring frames need the same nodes in all but the lowest levels, so each level now merges
every distinct span once and hands the result down. CPU seconds of the window stage for 20M rows, two runs each on a
busy machine: a running sum 7.8 and 10.7 before, 7.2 and 6.3 after; 100 rows 7.2 and 8.3, then 5.5 and 7.3; an hour's
RANGE 9.1 and 7.6, then 7.4 and 7.6. Peak memory on 512 MiB workers moved by under 7%.

## Condensing summaries, so that a piece need not read them all

**Problem.** At first each piece read the summaries of all its key's pieces. That is pieces squared, and a sliding frame
of w rows cost each piece w x pieces rows, so a frame far smaller than a task could fail the job.

| Option | Verdict |
|---|---|
| The planner picks each piece's near neighbours from row counts | Not built. Counts do not say how far `IGNORE NULLS` or a RANGE reaches, nor where the rows of a second key with the same hash lie. An estimate would decide answers |
| One task folds all the summaries | Not built. It passes w x pieces rows through one core |
| A tree: a summary of summaries is a summary | Chosen (d65df8d). The operator is the same one, so there is still no carry code for any function |

One key of 3 million rows, with `task_bytes` forced down; rows read by the tasks that evaluate the window:

| Query | Pieces | Before (0ab7b69): in all, largest task | Tree (20226f5) | Tasks that condense |
|---|---|---|---|---|
| `rank` | 2,305 | 18.9 million, 8,430 | 3.7 million, 1,797 | 37 |
| `sum` over 500 rows | 318 | 53.7 million, 182,712 | 8.4 million, 40,361 | 17 |

For `rank`, the pieces asked for 5.3 million summaries before and 228,000 after. The second line had groups of two
tasks' bytes, which was still 2.8 times the rows; groups are now a quarter of a task.

**Wrong guess.** We expected a piece to hold its neighbour's summary beside the far one. But a summary's row can be 2.5
times as wide as the row that it stands for, and a frame of half a task failed its test. Now a carry that does not fit
is condensed once more, for each piece and each side.

**Limit.** Condensing holds two frames. If they do not fit, the key runs as one task or fails early, by name. Where
memory sets the size of tasks and rows are narrow, that is a frame of about half a task. A frame that spans its whole
key and fits is still split, but each piece then reads nearly all of the key, and `run` says so.

## The first N of each key

A map drops the rows that are not among the first N of their key within its own chunk, unless a count of the keys shows
that most would stay. On 100M rows with 10,000 keys, one run each on a busy machine, 0ab7b69 against 20226f5: 39 s of
CPU became 27 s, and with a 30% key 40 s became 24 s. Other changes lie between those commits too.
