# A sound source was blamed for a reader that had already proved slow

**Showed.** Of three workers, one had a slow link and one was lost. The sound one was then excluded, and its outputs were redone.

**Cause.** Trouble with a peer is forgotten after 30 s, or when that peer goes. The two that were left then looked alike.

**Fix.** Where the two ends of a wait are otherwise equal, the one is blamed that has kept several peers waiting before and has never moved
more since. Without such a past no fix is possible: a slow link between two workers gives the same heartbeats whichever end is at fault.

**Still open.** In 3 of 20,000 further seeds a third worker was lost, and the sound one of the last two was blamed all the same. The sick one
had had trouble with the lost one too, but the scheduler forgets trouble with a peer that has gone, since that peer may have been its cause
(`the_sound_one_of_the_last_two_workers_is_not_blamed_for_their_slow_link`).

**Still open.** That happens in about one of 2,000 simulated clusters with a sick worker. Only a measurement against a third party could tell
the ends apart, and with two workers left there is none but the coordinator, whose link need not be the slow one.

**Cost.** None known.

**Tests.** `a_sound_source_is_not_blamed_for_a_sick_reader`.
