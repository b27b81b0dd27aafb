# One useless worker kept a job waiting for ever while all other disks were full

**Showed.** No job was failed to make room if one worker's disk hung, or if one worker's advertised address refused connections.

**Cause.** Every worker had to be full. And a worker of the second kind is lost twice a second, so a replacement was always expected.

**Fix.** A worker that has been stalled for the grace counts as having no room. A worker that is lost within a second of joining, without
having started a task, does not prolong the wait for a replacement.

**Cost.** None known.

**Tests.** Two transcripts in `scenarios/bad-workers.txt`.

**Found by** reviewing and testing the engine after 63ed452.
