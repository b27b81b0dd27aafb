# Narrow, against 31a55ce

## The question, written before the run

What do [fewer shuffled bytes](the-nightly-jobs-roofline.md) and fewer copies gain where each byte crosses a network? The aim is 0.8 of 31a55ce's time on the same machines.

One machine cannot say. There a shuffled byte costs almost nothing, and on real ones [moving bytes costs three quarters of what computing does](an-eighth-of-the-night.md).
Two runs of Narrow on different days took 387 and 291 s, and we cannot tell how much of that is the machines. Narrow is the smallest run with the real depth: 13 machines, and about 9 core-hours for
three trials of each build in turns.

## The answer: 0.93, and the aim is missed

Six trials in turns on one set of machines, with `--seed 7`. All gave the same right answer. They cost 7 core-hours.

| Build | Wall s | Computing, CPU s | Machines' CPU s | Written GB | Sent GB | A worker's peak disk, GB | Worst error of the time left |
|---|---|---|---|---|---|---|---|
| 31a55ce | 265, 241, 257 | 1,118, 1,031, 1,097 | 1,799, 1,637, 1,748 | 49.9 | 48.6 to 48.9 | 13.7, 15.1, 16.0 | +54, +54, +64% |
| 2c85de2 | 239, 233, 243 | 1,058, 1,037, 1,071 | 1,616, 1,582, 1,652 | 42.2 | 40.2 to 41.3 | 13.1, 13.1, 13.2 | +68, +64, +78% |

Pair by pair the ratios are 0.90, 0.97 and 0.95. The old build's own runs differ by 10%, so the gain is only just out of the noise. A scan's shuffled bytes fell from 20.0 to 16.9.

**The fall from 387 to 291 s was the machines.** The build that had taken 387 s took 257 here.

The scan is two thirds of the job, and its tasks spend most of their time in zstd and the parser, which did not change. A quarter less would have to come from there.

The time left was overestimated by both builds, and by more in the new one. We have not looked into that.
