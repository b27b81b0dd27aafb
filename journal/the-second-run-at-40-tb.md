# The second run at 40 TB

## The question, written before any machine was borrowed

Does b8d2858 finish Full with the right answer in ten minutes, with a silent loss every two minutes, and what limits it there?

[An eighth of it](an-eighth-of-the-night.md) held, but none of its machines was sick: this network delays packets only among more than 256 machines. Its shuffles
also had an eighth of the producers and of the buckets, so blocks were far larger. One machine has neither the links nor the disk, and the simulator, which predicts 670 s,
was wrong about [the first run](the-first-run-at-40-tb.md). Each step in size has so far shown a cliff that no smaller run foretold, so the smallest cluster that answers is Full's own:
600 workers, 320 stores, a head and a spare. One trial, with a profile of two workers.
