# The whole night

## The question, written before the run

[Half of the night](half-of-the-night.md) took 431 s. But the first run at 40 TB collapsed through loops that grow with the square of the workers, and 300 have a quarter of the pairs
that 600 have. Does the whole job commit the right answer in 10 minutes, with a worker lost every two, and without reruns of living workers' outputs? And does a worker
stay within its memory, now that a writer's run may reach 288 MiB? No smaller cluster answers the first: it takes 600 workers and 320 stores, for one trial.

**We could not have the machines.** No more than 500 were to be had, and the job needs 922. Fewer cannot hold its 7 TB of input beside its shuffles.

## Two smaller questions, again written first

1. Does anything grow with the square of the workers? Half of the night on its 300 machines, with two workers sharing each core and its memory (`each=2`), has the whole job's 600 workers and
   360,000 pairs. It has only half the bytes and the cores, so it says nothing of the whole job's time. A loss then takes two workers at once.
2. The sick run of Half predates the rule for limping workers. How long does it take now, and how many living workers' outputs are redone?

One trial of each, early enough to mend what they show.

## A third question

The first trial showed long ends of stages, which the simulator had not, since its sources serve for free. Do three changes to homes shorten them? One more trial of `each=2` on the same machines, which have the input.

## A fourth

That trial showed that stealing feeds itself. Does the rule against it hold on real machines, and what do Half and its sick form take with the engine as it will be released? One trial of each.

We asked once more for the 922 machines first, and again could not have them.

## What the trials showed

All six gave the same answer by hash, with the right totals and ranks. The last four were also compared with DuckDB, for two whole hubs. They took 665 core-hours.

**Six hundred workers do not collapse**, and the coordinator used a fifth of a core. But width costs: the same bytes on the same cores take half as long again. Half the memory
makes twice the tasks, so a task's part of an output shrinks to 800 bytes. These workers also pool fewer connections than they have peers, which the whole job's would not.

| Wall s, with `each=2` | 29a986e | 67d7f83, on 598 workers | a8887d1, on other machines |
|---|---|---|---|
| Scan | 286 | 290 | 296 |
| Join | 160 | 162 | 161 |
| Summaries | 40.9 | 33.4 | **17.6** |
| Window | 62.8 | 84.8 | 92.2 |
| Merge | 48.8 | 11.9 | 25.6 |
| **The job** | **608** | **591** | **599** |
| GB sent during the summaries | 29 | 27 | 8 |
| Living workers' outputs redone | 0 | 0 | 0.21% |

**Stealing fed itself.** The summaries were 95% done after 14 s, and the rest took 27 more. A stolen task of 40 ms asks 600 sources for 33,000 reads that miss the page cache, which costs the cluster
about 3 s of CPU. Every core was then busy with sending 6 MB/s. That slowed the homes, which so looked further behind, and lost more tasks. Our price for such a fetch had been 0.8 s.

**The merge waited for five machines**, which held 2 to 2.6 GB each of its 92. The stage was too small for each of 360,000 pairs to be fetched early.

The simulator's sources now pay 100 µs for such a read. Seconds of its calm night at 40 TB (the switches are in 47c1fa2, and in 67d7f83 for the last row):

| Change | Alone | All but this one |
|---|---|---|
| None, and all | 655 | 639 |
| A fetch is priced by its reads too | 643 | |
| A home that runs dry recalls a stolen task that is still fetching | 652 | 639 |
| A task is stolen only if it spares its home twice what it costs the busy homes as sources | | 642 |
| Early homes if one worker alone holds enough for every peer | The simulator's outputs are even | |

**The verdict is mixed.** The summaries are mended. The job as a whole is no faster than the noise of one run. Early homes only moved the merge's time into the window, and the two together took 112, 97 and 118 s, with 15 to 20% more CPU.
We kept them because at 300 workers, where that stage has always had them, its merge takes 7 to 10 s. That is a guess about the whole job, and not a measurement.

**The loop is still there in the window.** Its costly pieces are neighbours, so some 30 homes must lose about 1,000 tasks, and some 2,300 moved, going by the bytes. Serving them got over 25 workers excluded as slow, and an excluded home loses all its
tasks, whatever that costs. Three were bypassed. Not tried: several ranges for each home, so that costly neighbours are spread; and stealing in bundles, which share their reads.

**What went wrong on the way.**

- To recall tasks to a home that had been excluded made the waits for four sick workers add up. Only a home that was merely behind recalls.
- The simulated night with 30 losses an hour then cost 3.1 to 3.7% for one seed, where its test allows 3. The old rules had reached 3.6% with those losses shifted by a second. A replacement had been given a bundle of
  56 tasks, none of which could start until all had arrived, and nobody took a task from a worker with an idle slot. Now the last few of a wide stage move. That alone gained nothing, since the
  relieved home recalled another. And "few" had to be a quarter of the workers: a sixteenth left that seed at 3.2%. Twelve shifts of it now cost 1.4 to 2.2%.

## Half, with losses and sick

With losses alone it took **395 s** at a8887d1, against 431 at b8d2858 on other machines. Most of that is less computing.

| The sick trial | b8d2858 | 29a986e | a8887d1 |
|---|---|---|---|
| Wall s | 699 | 436 | 560 |
| Living workers' outputs redone | 3.4% | 1.1% | 2.4% |
| Sent over written | 1.27 | 1.16 | 1.15 |

The last two had the same victims, within seconds of the same times, on different machines. One run of each cannot say whether the rules above made it worse.
**In the last, the whole job stood still for 85 s.** Six readers of a sample waited for a source whose packets were delayed. It was excluded as limping, but never bypassed, until its link healed.
We guessed at a rerun that was running there, and then at a baseline that the waiting readers had dragged down. The events and the code refuted both. Seven transcripts of such a source all end in
a bypass within 20 s. **The cause is not known.**

In the second sick trial one machine was lost for good as the job ended. We could not tell whether it was taken back or ran out of memory. No other worker passed 2.4 GB.

## A fifth question, written first

Why is a limping source sometimes not bypassed? Our own kernel cannot delay packets, and neither transcripts nor the simulator show it. Forty workers with a quarter of the depth will do, with delayed
links throughout, and a coordinator that prints each term of its decision. A few trials of about two minutes.

### What the coordinator printed

Four trials took 90 to 99 s, with one link always delayed by up to 3 s, for 45 s at a time. All answers agreed. **None stood still**, so the 85 s are not explained for certain. But the terms showed two faults:

- **The sick worker set its own price.** Redoing was priced by the time that each task had taken, and a scan behind a bad link crawls. When one such scan finished, the price went from 4.9 to 15.4 s, and two other
  workers' reached 17 and 20 s. So the sicker a source, the longer we waited for it. A limping worker's task now counts for at most three times its usual time.
- **Silence hid the wait.** While the source is suspected its readers are blocked, and a blocked reader did not count as idle. So no bypass could be decided then, and the source's next heartbeat stopped the reruns
  that its silence had begun. One had been waited for 23 s, against a price of 15, with 20 slots idle. Blocked readers now count.

Each has a transcript that fails without its mend. Neither mend has run on real machines. The trials took 25 core-hours, about half of it idle.

We first capped the price for every worker. That shortened the wait for a task that is really long, as a transcript showed, so the cap is only for limping ones.
We had also guessed that a gap in the readers' complaints resets their wait. It does, but in the traces that we read only after a link had healed.

### A lead on the window's loop

A heartbeat gives a source's progress in bytes. One that serves parts of 800 bytes fills its core at 6 MB/s, and so looks slow beside peers that have moved 100. To count each part as at least 8 KiB, which is what a read
costs by the figures above, would make that 60 MB/s. It is three lines in the worker's meter. We left it out, since only the crowded run can say whether it helps, and it would also hide some slow disks.

## A sixth question, written first

Does counting parts stop the false verdicts among 600 workers? And does the sick run of Half still stand still, now that both faults above are mended? The first takes 33,000 outputs
on disks too full to cache them, and the second takes links that delay packets. One machine has neither. One trial of each, on the same machines, with a coordinator that prints the terms of its decisions.

### What counting parts did

**Not as we had sketched it.** The peers' rate is the median of the best that each has done. Cached parts of 100 bytes, counted as 8 KiB each, would have raised it to gigabytes a second, and so made
everybody look slow. And a slow link with small parts would have passed for sound beside a modest rate. So a heartbeat gives the parts apart from the bytes, and they only excuse their own worker:
it is not behind while it moves a third of the 10,000 a second that fill a core. A transcript has both a busy source and a bad link with such parts.

| | a8887d1 | With parts counted |
|---|---|---|
| **Crowded:** wall s, and the window and the merge in it | 599; 92 and 26 | 607; 95 and 13 |
| Sound workers that were excluded | Over 25 | 5, on three machines |
| Living workers' outputs redone | 0.21% | None |
| **Sick:** wall s | 560 | 459 |
| Living workers' outputs redone | 2.4% | 1.4% |
| The longest standstill | 85 s | 8.5 s without a finished task |

So most false verdicts are gone, and the job is no faster. The five that remain came in the window's last 25 s. Three moved 1 to 1.5 MB/s, and fetches from the other two failed. We did not find out what held those machines up.
In the sick trial only workers with a bad link were called `slow` or `stuck`: five with delays, five with 20 Mbit/s, and none that lost packets.
That trial also has the two mends of limping, and one run cannot say that they ended the standstill, since 29a986e had none either. Both trials had the right answer by all three checks, and took 246 core-hours.

### Stealing is still too eager, and we left it

The window's first 27,000 tasks took 50 s, and its last 5,500 took 45. Some 2,300 ran away from their homes, where the costly pieces explain about 800. We estimate that each costs the cluster 4 s of CPU to spare its home half a second.
A steal must spare twice what it costs the busy homes. But we price a read at half of what it takes, and a home's gain is judged by its running task, which the serving itself has slowed.

We gave the simulated window such costly neighbours, and tried a higher bar. Mean seconds of the night at 40 TB (the switches are in 74f8eee):

| A steal must spare | Calm | Calm, with reads as dear as the crowded run's | Pauses, losses and stalling links: 6 nights | Half with bad links: 4 nights |
|---|---|---|---|---|
| Twice its cost, as today | 618 | 683 | 681 | 740 |
| Four times | 606 | 677 | 683 | 747 |
| Four times, judged by finished tasks | 605 | 655 | 681 | 732 |
| Eight times | 603 | 643 | 687, against 677 in the same 3 | 727, against 757 in the same 2 |
| Sixteen times | 606 | 641 | 708, against 677 | 727, against 757 |

One night varies by 10 s, or by 30 with bad links. So a higher bar gains 2 to 6% when calm, and nothing that we can tell from noise under the usual faults, which the real night always has. We had no machines left to try it on, and did not keep it.
