# Most workers were excluded when all were short of CPU

**Showed.** With 300 workers and their coordinator on two cores, 192 were called `slow` because their orders were held up, and 78 tasks
ran again though a sound worker held their output.

**Cause.** Workers that hear no orders must be gone round however many they are. That rule acted after 4 s, which overload also reaches.
A worker that was excluded for it had its outputs redone as soon as it next paused.

**Fix.** While most workers are behind, late orders are charged at a quarter of the rate, so they must go on for about 25 s. One more run
of that case, on a machine with other load, had 19 false verdicts and 2 needless reruns. Those that we read were for slow transfers.
A wait is blamed on only one of its ends, so most workers never seem to be behind at once. Now all delay is charged at a lower rate, down
to a quarter, while the median worker has under a tenth of a core.

**Cost.** When most workers do lose their orders, a job waits that much longer. Overload that makes orders late for so long still
excludes workers.

**Tests.** The transcript of late orders in `scenarios/bad-workers.txt`, and that of workers short of CPU in `scenarios/stragglers.txt`.

**Found by** reviewing and testing the engine after 63ed452.
