# Sound workers were blamed for their peers' links

**Showed.** In the simulator, sound workers were called `slow` or `partitioned`, and had their outputs redone.

| Case | Cause | Fix |
|---|---|---|
| Seeds 1004416 and 1054215 | A source that had paused was said to limp, on the word of one reader whose own link was bad | A lone reader does not count for that if it also waits for another source that is not stalled |
| Seed 1056887 | A slow reader had reported a source during a stall, and had not yet had the answer that takes the report back. That old cut cleared the reader | A cut from before the source's return clears no reader |
| Four workers of five cannot be reached, in 8 seeds of 20 | The sound one had trouble with as many peers as the others, and a tie goes against the reader | In such a tie, an end that is cut in both directions is blamed first |

**What failed.** For the second, we first cleared no reader that had proved slow. But a reader whose sources are cut off moves nothing, and so proves slow too, as a transcript showed.
For the third, clearing any reader that nobody had reported worked as well. We took the tie, since it changes fewer verdicts.

**Still open.** The tie took the slowest of 5,000 clusters with four sick workers of five from 51 s to 19. But another now takes 47 s, where 45 are allowed
(`the_waits_add_up_in_no_cluster_whose_workers_are_mostly_sick`). Four of those seeds draw it. Seeds 1017361 and 2000015710 [fail as before](a-slow-link-was-forgotten.md).
Counting an old cut as a mere wait everywhere mended the latter. It was dropped, since a lasting cut would never count again once its source had reconnected.

**Cost.** If one reader alone waits for two limping sources, they may be found later. None of this has run on real machines.

**Tests.** The simulator's `a_source_that_has_paused_is_not_said_to_limp_on_the_word_of_one_sick_reader`, `a_sound_worker_among_a_few_is_not_blamed_for_the_slow_link_of_another`
and `the_only_worker_that_can_be_reached_is_not_called_partitioned`.

**Found by** running more seeds of the simulator than its tests do.

**Taken back.** Any fix and new test above are in 84725905, which [was undone as a whole](../a-scheduler-change-taken-back.md).
