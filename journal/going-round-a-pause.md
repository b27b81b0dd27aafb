# Going round a pause

## The problem

[The new reactions](reactions-that-cost-less.md) redo nothing for a pause, but Rough still took over four times its calm run, against a target of 1.25.
The simulated night took 691 s against 615 calm. We guessed that both wait for pauses, and had not traced it.

## The trace

We logged each pause beside the job's events, and walked back along the worker that finished each stage last. A gap before a task counts as a wait for a source if it ends
within half a second of another worker's pause. Seconds of that path, for three seeds on 32 quiet cores:

| It waited for | f4d57b4 | 48566e5 |
|---|---|---|
| A paused source | 45, 49, 50 | 28, 32, 30 |
| Its own pause, before the task had started | 29, 25, 21 | 11, 18, 10 |
| Its own pause, while the task ran | 4, 0, 3 | 8, 3, 6 |
| Anything else, such as a fetch or a repair | 10, 23, 13 | 15, 11, 11 |
| Nothing: it computed | 4, 4, 5 | 5, 4, 5 |
| **The job** | **90, 98, 91** | **68, 68, 62** |

Six workers are always paused, and the last of them wakes after 3.2 s on average. So each *round* of fetches from all workers takes that long, however few its bytes.
The job has 15 stages, and the join took four rounds by itself, because its bundles shrank from one to the next.

The simulator shows the same once it is given a run's events: `simulate rough EVENTS.jsonl SEEDS`. Ours were of 20 million scans on a loaded machine, with the tasks' times
set by hand to give 17 s calm. It gave 84 s before and 60 after, where real processes took 93 and 66. Without losses it was no faster, so they are not the cause.

In the simulated night, pauses alone added 36 s, stalling links 40, losses 10 and workers that are heard in spells 2 (one seed each). With all of them, 29 s of 77 were in the last three
stages. Most of their inputs had copies, which readers used only once a holder had been quiet for 3 s, and never for a stalled link.

## The floor

These are estimates. With one copy of the large shuffles, each of some 12 stages that involve most workers pays 3.2 s once, and the five long ones once more at their end,
part of which hides behind the work. That is **2.5 to 3 times** the calm run. To copy everything would double the bytes sent, and still leave the tasks that are running when
their worker pauses: about **1.9 times**. Only racing those would reach 1.25, and guarantee 4 promises that a stall reruns nothing. So the target cannot be met under our own promises.

## The design

A worker is *late* if it has been quiet for a second, or moves no bytes while a fetch to or from it is overdue. That is no verdict, and nothing is logged. It is expected to stay late for
as long again, and the existing estimates add that time. The worker and the protocol are unchanged.

Mean simulated seconds, of 8 seeds for Rough and 4 for the night. Each part was switched off alone. The means are good to about 3 s.

| Without | Rough | The night |
|---|---|---|
| Nothing | 59.6 | 678.7 |
| Everything | 84.3 | 691.4 |
| Sharing out a new stage's homeless tasks at once | **70.0** | 679.7 |
| Copying the outputs of small stages | **66.3** | Not run |
| Sending readers to another copy | **64.9** | **687.2** |
| Noticing stalled links, and not only silence | It has none | **692.8** |
| Moving a late worker's waiting tasks | 63.5 | 679.7 |
| Offering it tasks last | 61.0 | 684.4 |
| Charging a move with the wait for late sources | 60.0 | 681.7 |
| Prefetching the summaries that tasks share | 59.0 | Not run |
| Sending no copy to a late worker | 58.2 | Not run |

The last three are within the noise. The charge keeps a task from leaving a paused worker that also holds its input. Prefetched summaries took the window stage from 11.9 to 7.3 s before
small stages were copied, and from 8.6 to 7.4 after.

**The simulator missed one thing.** In two real seeds of three, the last stages still waited 7 and 8 s. We inferred that larger stages had spent the budget for copies, which the
simulator's smaller input does not do. Small stages now have a tenth of their own. Those stages then took 0.6, 0.9 and 1.7 s, and 11% of all bytes were copied.

One sick worker of 16 costs what it did, within 0.5 s for each sickness (`simulate sick 100`). The night still sends 1.09 to 1.10 of what it writes, and redoes no living worker's output.
The scheduler has one more part, and no fewer rules.

## Tried, and not kept

The last state of the trials, with its switches, is 518fc73.

- **Early homes for small shuffles too, while a worker is late.** It gained as much on Rough as sharing out at once does (65.9 and 65.7 s), and nothing on top. The night took 680 to 682 s with it, against 673.
- **A bundle as an exact share of the idle workers' capacity.** We took the shrinking bundles for an error of rounding, and it gained nothing. The likelier cause is that the sample's 74 homes did not count as idle.
- **A dearer move**: the wait added to the thief's own work, and a floor of 6 s. The night took 676 and 680 s, against 679.
- **Copying all 30,000 summaries.** That took 67.9 s against 59.0, and the stages after them lost their gain.

Not built: a reader that hedges between two holders by itself would save the second that lateness takes to show, but needs both in every table of locations. Summaries that travel in
their tasks' reports would spare Rough one round. A hung fetch is already tried on a new connection after 2 s.

## Found on the way

- The outside check's early restarts (seed 8503) have a likely cause. A silent worker counted as back if anything answered at its address within 3 s of the scheduler's time, which passes slowly while the
  coordinator is paused. It must now speak. A transcript has that case, and the campaign was not run again.
- With four of five workers sick, 5 simulated clusters of 5,000 take 47 to 50 s, where 45 are allowed. Before, as many took up to 48 s. That is a known issue.
- A worker that is cut off from the coordinator alone no longer holds up a short job, which could then end before the suspicion that a fault test asserts. The test now waits for that first.
  Its first replacement was weaker, as a second reading showed: a pause alone satisfied it. It now asks for the evidence `silent`.
- The transcript of a stuck worker's probation now starts that worker's task, which would otherwise move and leave it with nothing to be stuck on.

## Every run of Rough on a quiet machine

Three seeds each, on 32 cores. The first two builds took turns, and so did the next two, on another machine. The last ran alone, and is set against the calm runs of the one before it.

| Build | Calm s | Rough s | Over calm | Workers' CPU s, calm | And rough | Reruns | Source reports |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31a55ce | 31.7, 29.1, 29.3 | 107.0, 108.1, 96.3 | 3.4, 3.7, 3.3 | 783, 757, 723 | 849, 813, 752 | 134, 233, 209 | 3,770, 3,745, 4,417 |
| 3c35b1e | 22.0, 21.6, 21.0 | 92.6, 89.0, 94.4 | 4.2, 4.1, 4.5 | 610, 596, 584 | 728, 661, 662 | 225, 266, 218 | 2,148, 1,944, 2,572 |
| f4d57b4, which waits out every pause | 25.8, 21.3, 23.1 | 90.3, 97.5, 90.8 | 3.5, 4.6, 3.9 | 711, 592, 643 | 685, 642, 693 | 371, 314, 224 | 3,048, 2,276, 2,170 |
| dfe9e2a | 20.5, 23.9, 21.0 | 59.5, 74.3, 69.7 | 2.9, 3.1, 3.3 | 562, 647, 571 | 515, 572, 520 | 174, 103, 244 | 1,257, 1,021, 1,240 |
| 48566e5 | | **68.2, 67.9, 61.6** | 3.3, 2.8, 2.9 | | 643, 548, 565 | 138, 148, 209 | 1,217, 1,160, 1,340 |
