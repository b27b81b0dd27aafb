# Split windows: summaries as weighted rows, in place of a carry for each function

**Problem.** A piece of a hot key needs something from the other pieces: rows before it for `row_number`, the
straddling peer group for `rank` and RANGE frames, neighbours for `lag`, states for running sums. The known scheme has
a different carry for each of seven families, and a stage that folds them.

**Choice** (61f82fd). A piece's summary is its own sorted rows, with every stretch that no outsider can see into
collapsed to one row with a weight and aggregate states. Each piece sorts the others' summaries in with its rows and
evaluates as usual. No function has carry code, whole keys are the case with no summaries, and there is no fold stage.

Aggregates over frames use one method for every frame: the frames' ends cut the rows into units, and a segment tree
over the units is built a level at a time with DataFusion's vectorized accumulators. A summary's row is one more state
to merge. DataFusion's own window operators could not be used: they export no state for ranks, and make a `ScalarValue`
for each row.

**Not built: summaries made by the producers.** With cuts known beforehand, the producing tasks could count rows for
each piece, and the second read would go. But that is maps x pieces summaries, and does not work for `dense_rank` or
`lag`.

**Limits.** Each piece reads the summaries of all its key's pieces, so a sliding frame of w rows costs each piece
w x pieces rows. That is nothing for `lag(1000)`, and too much for a frame of a large part of a task; then the task
stops and says so.
