# Keeping prefetched input

**The problem.** [A home](homes-or-bundles.md) was only a cache, so it was dropped at every doubt: when its worker was excluded, when it
connected anew, and so at each takeover. In [the first run at 40 TB](the-first-run-at-40-tb.md) the join sent 5.7 TB for 2.4 TB of
output, and the summaries 1.4 TB for none. Fetching again made other workers fall behind, and they were excluded in turn.

**Chosen.** A worker keeps its prefetches until they are released or the job ends, and lists them in its inventory. A successor
learns the homes from those lists, and assigns no others until 3 s after the last worker that it expects has come. An excluded worker
stays a home, and loses only the tasks that idle workers steal.

**Why not log the homes?** The log would say what was ordered. Only the worker knows which buckets it has given up or released.

**Why nobody asks which version a home holds.** Each result carries the sum of the digests that it read. If a rerun has differed meanwhile,
the sum is wrong, the result is refused, and that home releases everything. `tests/recovery/test_prefetched_input.py` does that across a takeover.

**The gain.** A takeover in the simulated join cost 2% at a6c42fb, and 31% before it. The part that exclusions play was not measured by itself.

**A fault that it showed.** The end of a repartition of a few buckets released the homes of the whole shuffle, which then moved twice (4e92363).
