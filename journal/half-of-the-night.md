# Half of the night: 20 TB on 300 workers

## The question, written before any machine was borrowed

Do the reactions of b8d2858 hold where links really stall, with a silent loss every two minutes, and what limits the job there?

[An eighth of Full](an-eighth-of-the-night.md) held, but none of its machines was sick: this network delays packets only among more than 256 machines. Its shuffles
also had an eighth of the producers and of the buckets, so blocks were far larger. One machine has neither the links nor the disk, and the simulator
was wrong about [the first run](the-first-run-at-40-tb.md).

We meant to run Full itself, but could have at most 500 machines, and it needs 922. Half of it has the same depth: 100 billion scans, 300 workers, 160 stores, a head and a spare.
It is not Full, and cannot show a cliff that lies between the two. One trial, with a profile of two workers.

## A second question, again written first

Does the rule for [limping workers](../crates/scheduler/src/limps.rs) help on real links? The simulator's bad link is our own guess, and here the kernel cannot delay packets.
Forty workers with a quarter of the depth will do, since the trouble is one worker's and not the crowd's. Three pairs of trials, with and without the rule, while two links are bad at any time.
