# A MERGE whose keys are all in one file

**The problem.** A `MERGE` of a million rows into one file of a hundred took 1.18 s on 16 workers, and `deltalake` 0.31 s. The goal is half of that: 0.155 s.
The job's events showed why. One task sorted all 900,000 edits, applied them and encoded the file, which took 0.84 s.

**The floor.** The job uses 1.8 s of CPU, or 0.11 s on each of 16 cores. Starting the client, preparing and committing take 0.05 s more. So this plan could at best tie with the goal.

## The options

Commit d4b7088d has the last four behind switches. All took turns, with 16 workers of 512 MiB, on 32 cores with a load of 40 to 70. Whole runs varied by a factor of two,
so each gain is that of its own stage, in single runs.

| Change | Its own gain | Kept |
|---|---|---|
| Copy neighbouring edits as one run | The rewriting task: 1,095 to 929 ms of CPU | Yes |
| Slice a large bucket when listing the edited files. It had been grouped with its empty neighbours, and so read by one task | That stage: 39 to 14 ms | Yes |
| List a large source's keys in parts | That stage: 87 to 28 ms | Yes |
| **Repartition a file's edits, and give each task a stretch of its rows** | The rewrite: 901 to 178 ms, with the new stage, for 0.13 s more CPU. Seven files of 3 MB for two of 11, and 3% more bytes | Yes |
| Stretches of 4 MiB of rows, and not 8 | 20 to 60 ms more. Fourteen files, and another 6% of bytes | No: every reader would pay for it |
| No dictionary for numbers whose first batch shows that it would fill up | Scattered keys: 54.7 to 49.6 s of CPU, by the medians of five. Files are 0.2% smaller | Yes, for every writer |

Dividing by the size of the *edits* answers the fear that tables would crumble. A statement that changes a few rows divides nothing, and a stretch is too small to be divided again.

Two were not built. Cutting every file's edits into stretches in the first shuffle would spare the new stage, but would multiply the blocks of a scattered `MERGE` by seven.
Copying untouched row groups gains nothing here, since the file has only one.

## The result: a tie, and so a miss

Fifteen runs each, in turns, at a load of 43 to 56, with no process pinned:

| | Best s | Median s | Worst s | Median CPU s |
|---|---|---|---|---|
| Before | 1.04 | 1.10 | 1.80 | 1.9 |
| After | 0.26 | 0.40 | 0.80 | 1.8 |
| `deltalake` | 0.27 | 0.38 | 0.63 | 1.1 |

Pinned to 16 busy cores, we took 0.80, 0.52 and 0.44 s against 0.44, 0.33 and 0.44. What is left is eight stages in a row, of 7 to 100 ms each. The source's wide rows are
shuffled three times, where `deltalake` passes them between threads. Halving the time would take a plan that sends the source straight to the files, by their bounds.

**Wrong guesses.** We suspected the fixed cost of stages, but they follow each other within 2 ms. And we looked for the hot key's cost of 1.22 in the join, which with all else before the
rewrite takes only 50 ms longer. The benchmark had run the hot key back to back, and the scattered keys in turns with `deltalake`. With both in turns, the hot key took 5.9 s and 48.6 s of
CPU, against 5.5 and 49.6, by the medians of five. The old program showed no cost either. The benchmark also looked for our client's end only every 50 ms.

## A second look

Nothing more was built. With ten files, at a load of 80, one run's stages took 2.1 s of CPU:

| Stages | CPU s |
|---|---|
| Scan and shuffle the source | 0.32 |
| The runtime filter, and the scan of the table's keys | 0.19 |
| The join, and its shuffle | 0.50 |
| List the files, and repartition | 0.28 |
| Rewrite | 0.86 |

Listing and repartitioning are all that a small change could spare, by cutting stretches in the join's shuffle when few files are read. They took a tenth of the
time in each of two runs. The rewrite alone takes over half of the 1.1 s of CPU that `deltalake` needs for everything.
