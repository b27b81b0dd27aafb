# With most workers broken, the diagnoses went round in a circle

**Showed.** In 7 of 20,000 simulated clusters with broken workers, a job never ended, or failed though a sound worker was left. Two of
them had one broken worker and one sound one. The sound reader was excluded for its source's sake, every 15 s for ever.

**Cause.** Each rule moved work away from a suspect, and none ever insisted on a worker. A job needs its reader and all its sources on
sound workers at once, which moving one at a time need never bring about. An excluded worker was also not counted among those that had
yet to try a failing task, and failures on different workers used up the limit that was meant for repeats.

**Fix.** `fallback.rs`: a task that has been launched in vain 8 times more than there are workers goes, with the reruns that it waits
for, to one worker alone. That worker is readmitted, and its sources make way. The workers take turns until one does not let the task down.
At first all launches counted. Then tasks that had merely been lost often fell back, and a sick fallback worker had sound sources blamed.
Beginning the count anew at each result did not do either, since a result on a worker that nobody reaches is soon lost again.
A test of "has failed on all workers in use" was dropped too: when all rest in an outage, it would put thousands of tasks on one worker.

Four smaller holes were closed with it. An attempt on a worker that does nothing at all, and has no complaint, now counts as held up.
The wait for input no longer counts towards the 30 s of an attempt that computes, which had cut short a stall that is promised to be waited out.
Errors wait for the replacement of a lost worker, as refusals did. And the failures of speculative attempts do not fail a job whose first
attempt is getting on.

**Each task had to fall back by itself.** With 41 workers of 44 reaching nobody, a simulated job took nearly two hours. The fallback worker
finished one stage, the next stage's readers went elsewhere and got it blamed as their source, and all was redone, until each of them too had
been launched 52 times. Now three launches in vain are enough once any task of the job has fallen back. The slowest of 40 such clusters takes 39
minutes (`a_job_ends_within_the_hour_when_41_of_44_workers_reach_nobody`).

**Cost.** Tasks that have fallen back run on one worker even if the fault has ended meanwhile. A sick fallback worker may have sound
workers' outputs redone. With hundreds of workers it takes hours to fall back. A job that must fail while a worker hangs on its task takes
15 repeated failures, about five minutes, however many workers there are.

**Tests.** In the simulator, `a_job_ends_when_most_workers_are_broken_in_two_ways` and its neighbours, and
`two_thousand_seeds_with_workers_that_are_broken_in_four_ways_keep_the_promises`. Transcripts in `scenarios/bad-workers.txt`.

**Found by** reviewing and testing the engine after 63ed452.
