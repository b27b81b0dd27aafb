# Sound workers were blamed for their peers' links

**Showed.** In the simulator, sound workers were called `slow` or `partitioned`, and had their outputs redone.

**Still open.** 84725905 mended three such cases, and [was undone](../a-scheduler-change-taken-back.md).

| Case | Cause | What that commit did |
|---|---|---|
| Seeds 1004416 and 1054215 | A source that had paused was said to limp, on the word of one reader whose own link was bad | A lone reader did not count for that if it also waited for another source that was not stalled |
| Seed 1056887 | A slow reader had reported a source during a stall, and had not yet had the answer that takes the report back. That old cut cleared the reader | A cut from before the source's return cleared no reader |
| Four workers of five cannot be reached, in 8 seeds of 20 | The sound one had trouble with as many peers as the others, and a tie goes against the reader | In such a tie, an end that was cut in both directions was blamed first |

With the tie, 4 of 5,000 clusters with four sick workers of five passed their limit, where 1 had. The other two rules change verdicts that every job relies on, for 3 seeds in over 100,000, and never ran on real machines.
So none was brought back. Seeds 1017361 and 2000015710 [failed with all three](a-slow-link-was-forgotten.md).

**What else failed.** For the second, we first cleared no reader that had proved slow. But a reader whose sources are cut off moves nothing, and so proves slow too, as a transcript showed.
For the third, clearing any reader that nobody had reported worked as well as the tie, and changed more verdicts. Counting an old cut as a mere wait everywhere mended seed 2000015710.
It was dropped, since a lasting cut would never count again once its source had reconnected.

**Tests.** The simulator's `the_outputs_of_a_source_that_has_paused_are_not_redone_for_one_sick_reader`, `a_source_that_has_paused_is_not_said_to_limp_on_the_word_of_one_sick_reader`,
`a_sound_worker_among_a_few_is_not_blamed_for_the_slow_link_of_another` and `the_only_worker_that_can_be_reached_is_not_called_partitioned`, which are expected to fail.

**Found by** running more seeds of the simulator than its tests do.
