# A sound source was blamed for a reader that had already proved slow

**Showed.** Of three workers, one had a slow link and one was lost. The sound one was then excluded, and its outputs were redone.

**Cause.** Trouble with a peer is forgotten after 30 s, or when that peer goes. The two that were left then looked alike.

**Fix.** Where the two ends of a wait are otherwise equal, the one is blamed that has kept several peers waiting before and has never moved
more since. Without such a past no fix is possible: a slow link between two workers gives the same heartbeats whichever end is at fault.

**Still open.** Sound workers are blamed in 7 of 90,000 simulated clusters with a sick worker, mostly where only two are in use. We tried blaming
the end that had less lately moved data quickly. That mended two of the seven, and was dropped: a worker's reads from its own disk count too, so between
two real workers it would be chance, and would often redo a source's outputs where moving the reader costs nothing. Only a measurement against a third
party could tell the ends apart, and none is left but the coordinator, whose link need not be the slow one. In one of those clusters four workers were in use,
and the peers' usual rate had sunk to that of the slow link (`a_sound_worker_of_four_is_not_blamed_for_the_slow_link_of_another`).

Seeds 1015964, 1017361 and 2000015710 were later filed under a count of peers that was too low. Printing what spoke against each end showed
otherwise: in all three the sick end was the reader, and could not make way. In 1017361 it was the last worker. In the others it was the fallback
worker, whose word counts against any source, and that is what makes a job end among many broken workers. We left the rule, since it costs these reruns and no more.

**Cost.** None known.

**Tests.** `a_sound_source_is_not_blamed_for_a_sick_reader`.

**Found by** reviewing and testing the engine after 63ed452.
