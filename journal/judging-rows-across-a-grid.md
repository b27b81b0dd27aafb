# Outer joins in a grid: what the cells note of their matches

A cell that sees only a slice of the other side cannot say that a row has no match. So a stage before the join notes the
positions that each cell matched, and one task for each slice gives the verdicts.

**Right and full joins took 1.37 to 1.56 times their uniform twins.** A noting cell dropped repeated rows of the other
side first, but by all their columns. With an id among those, it built a hash table of the whole hot key and dropped
nothing. It now keeps only the columns that the join tests. CPU seconds on 100M rows, one run each on a busy machine:

| | 0ab7b69, uniform | Skewed | 20226f5, uniform | Skewed |
|---|---|---|---|---|
| Right join | 21.6 | 23.1 | 16.4 | 17.0 |
| Full join | 17.0 | 26.7 | 19.4 | 19.6 |

**The notes were not counted in a task's size.** Every cell in a line may match the same rows, so a verdict task read up
to its rows times its cells: 400 rows where tasks were meant to have 100. Now the notes of a line are merged in groups,
in as many rounds as it takes to bring them within `task_bytes`. A bitmap for each cell would be smaller by a constant,
but would still grow with the cells, and was not built.

**A pilot's cell was three times its other tasks** in the nightly job (537,150 rows against a median of 172,104), since
only whole buckets were slimmed. It was smaller than the stage's usual task, so it broke no limit, but it held the pilot
up. A cell in a pilot now reads a quarter of its producers, unless it judges the other side.
