# Each damaged output in the store cost its reader a round trip

**Showed.** All of a job's saved outputs were damaged. One reader found 300 of them one by one, in a minute.

**Cause.** There were two, and either was enough. The reader of the store stopped at the first error, and dropped the requests that it had under way. And
a report of a bad output clears its location, while a fetch ended as soon as any of its segments moved. So each report ended the fetch that had made it, also from a peer.
The simulator's reader reports all bad outputs of a fetch at once, so no seed could show it.

**Fix.** A damaged file is passed on as a bad segment, and only an error of the store itself ends the read. A fetch ends only if a segment moves that is still to come.
We did not have the scheduler give up a whole stage after a few bad outputs, since that would redo sound ones.

With 100 of 200 outputs damaged, in a store 30 ms away, two runs of each:

| | Requests | From the first report to the last |
|---|---|---|
| Before | 2,143 and 2,338 | 3.8 s |
| Now | 300 | 0.46 s |

**Cost.** None known. Damage is still found only by reading, so each stage of a lineage takes a pass of its own.

**Tests.** `test_many_damaged_saved_outputs_are_found_in_one_pass`.

**Found by** `audit/nemesis.py`, seed 9132.
