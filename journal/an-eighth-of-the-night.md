# An eighth of the night, on real machines

## The question, written before any machine was borrowed

Do the [new reactions](reactions-that-cost-less.md) hold on real machines at the real depth, and what limits the job once they do?

One machine cannot say. Its workers share their cores and a loopback, its links stall only as we script them, and its disk holds the input of one
worker at that depth. The simulator predicts 700 s, but it was wrong about the first run.

Full costs over 500 core-hours, and should wait for an engine that has met real links. An eighth of it costs about 50: 75 workers and 40 stores of one core, 25 billion
scans, and one silent loss every two minutes. Narrow runs beside it as the control. It is also the first use of the mended harness.
