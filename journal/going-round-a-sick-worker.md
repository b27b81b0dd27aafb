# Going round a sick worker

**The problem.** A worker that answered was trusted without limit. With one of four workers sick, a job of 4.4 s took
38 s at 2% of a core, 114 s on a slow link, and for ever with a hung disk. There were three rules, and each saw one
thing: silence, a fetch that failed outright, and an attempt that had computed for too long. A slow answer, an empty
keep-alive chunk or a reconnection reset all of them.

**The choice: one currency, delay.** A worker is charged for the time that work waits on it, times
`1 - 3 x its rate / its peers' median rate`. The rate is bytes moved for a transfer, and the share of a core for
computing. The formula is linear on purpose: a burst earns back what the pause before it cost, so no smoothing is
needed, and a worker that is fifty times too slow is found sooner than one that is four times too slow. There are two
verdicts, because they cost differently. Giving a worker no new work wastes one worker for 30 s. Redoing its outputs can
cost far more, so that waits until the delay equals the estimated cost of the redoing, as one rents skis until the rent
equals their price.

Only waits that keep a slot idle count. Prefetching is often behind for good reasons, and nobody is the worse for it.

## Options that were not built

| Option | Why not |
|---|---|
| A timeout for each phase | It cannot tell one slow worker from a slow cluster, and each needs its own figure |
| One patience of 25 s for everything | It meets the limit of 30 s more a job, but waits 25 s where 5 s prove the case |
| A health check before readmission (write, read, fetch, spin) | It is a second mechanism, and passes where real work fails. Probation is the real work |
| Each source's rate in every heartbeat | That is 360,000 figures twice a second at 600 workers. Eight overdue sources are enough |

## Wrong guesses

The simulator found the first five in seconds, and the benchmark the rest.

1. **That the longest wait is the one to report.** A wait for a source that had been given up never ended, and hid the
   cut behind it, so 10 of 40,000 seeds never finished. Heartbeats now name up to eight sources.
2. **That the end with more accusers is at fault.** A sick reader convicted its sources one after another. What tells
   the ends apart is with how many peers each has had trouble lately, in either direction. One reader's word is not
   enough against a source.
3. **That whoever is waited for shows its limit.** An innocent end that moved nothing pulled the median down, until the
   sick worker was the norm. A rate is now lowered only for trouble with several peers. It starts at 10 MB/s, since a
   worker that had little to move has shown nothing.
4. **That a reconnection which lost orders is good evidence.** It came only every few seconds, and a link that drops
   large packets cost 37 s. The worker now says for how long it has heard nothing.
5. **That any delay may harden any verdict.** A slow worker that then paused for a second had its outputs redone.
6. **That tasks which use a store must be exempt**, lest a slow store be blamed on a worker. Then 2% of a core went
   unnoticed in the scan: a job of 2.6 s took 16 s, and the next 8.8 s. A slot now stops its clock while it waits for a
   store ([`waiting.rs`](../crates/storage/src/waiting.rs)), and the exemption is gone: 8.1 s and 5.0 s.
7. **That a second of patience on probation is short.** With two heartbeats and a check on top, a later job took 4.2 s
   longer than a calm one. With half a second it took 3.0 s longer.
8. **That every exclusion ends in a readmission.** A worker that was given up and came back had no probation, and cost
   a later job the whole 25 s again.

## A stall is not slowness

A worker that makes no progress at all must get over 20 s. So only the first 2 s of a stall are charged, and after 25 s
all of it. The worker has to recognize a stall of its disk itself, because readers cannot: the page cache keeps
answering some of them. It is the age of the oldest call to the disk, counted from the end of the last *slow* call. The
age alone would make a disk of 1 MB/s look stalled for ever, and the last call of any kind would hide a hung one.

The price is that a link which drops large packets often looks like a stall, since a report blocks the heartbeats behind
it. It then costs the 25 s, once.

## A slow disk that came back

**The problem.** The later job of `sick_workers`, with a disk that reads 1 MB/s, took 19.6 s where the limit was 8.1. Its events showed
that two rules, which 91e6c42 had dropped or changed, were needed:

1. A scan ends by reading its output's index, behind all the prefetches that are queued at that disk. Scans of 0.2 s took 4 to 9 s. No
   reader has an idle slot until the stage ends, so nobody was charged, and the scans were not raced, since each short stall restarts that clock.
   Now one slow attempt again excludes a worker on probation, though only one whose outputs were redone last time.
2. Probation passed while the worker moved any bytes, so it was over when the readers began to wait. Now only CPU time counts again.

| | Later jobs, s |
|---|---|
| Before | 15.8, 19.8, 20.8, 40.4, 49.9 |
| Racing the slow attempt at once, with no verdict (not committed) | 34.0, 38.7, 40.3, and two jobs failed the lineage's check |
| Both rules, which ships | 4.3, 4.4, 4.8, 5.6, 6.1, 9.6 |

These are of one seed, with up to two later jobs on each cluster. The load from other work was about 90 to 120 in the first two rows and 35 to 80 in the
last, so the rows do not compare, and the two rules were not timed apart. The events say more. Before, the first verdict came 7 s or more into the job, and
mostly over 14 s. Now it comes after 2.2 to 4.3 s, in the four jobs that we read. Jobs without the sick worker took 4.1 to 7.1 s beside the last row.

Then we ran the benchmark itself with two seeds, once for each build, at a load of about 25. Calm jobs took 3.4 to 3.6 s. **The later jobs took 13.1 and 16.8 s
before, and 4.9 and 4.6 s after**, against a limit of 7.4.

**Wrong guesses.** We suspected that neighbours read each other's files in place, and the 25 s for a lone reader. The events showed neither. The first fix raced
young attempts of a worker that nobody had accused, which the check rightly refuses, and under load the probation was over before it could act.

**The simulator does not show this.** Its slow disk holds up only fetches, so `simulate sick` gives a later job 1.5 s with or without the rules. The first
has a transcript, "An attempt is soon raced on a worker that was awaited in vain". The verdict's words are still those for a slow core.

## Reports of a dead source

A worker took its report back when its last reader of that source left, and the next reader reported again. Now only an
answer takes a report back.

The figures are in [the benchmarks](../docs/benchmarks.md#sick-workers).
