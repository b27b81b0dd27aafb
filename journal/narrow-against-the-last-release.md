# Narrow, against 31a55ce

## The question, written before any machine was borrowed

What do [fewer shuffled bytes](the-nightly-jobs-roofline.md) and fewer copies gain where each byte crosses a network? The aim is 0.8 of 31a55ce's time on the same machines.

One machine cannot say. There a shuffled byte costs almost nothing, and on real ones [moving bytes costs three quarters of what computing does](an-eighth-of-the-night.md).
Two runs of Narrow on different days took 387 and 291 s, and we cannot tell how much of that is the machines. Narrow is the smallest run with the real depth: 13 machines, and about 9 core-hours for
three trials of each build in turns.
