# Half of the night: 20 TB on 300 workers

## The question, written before the run

Do the reactions of b8d2858 hold where links really stall, with a silent loss every two minutes, and what limits the job there?

[An eighth of Full](an-eighth-of-the-night.md) held, but none of its machines was sick: this network delays packets only among more than 256 machines. Its shuffles
also had an eighth of the producers and of the buckets, so blocks were far larger. One machine has neither the links nor the disk, and the simulator
was wrong about [the first run](the-first-run-at-40-tb.md).

We meant to run Full itself, but could have at most 500 machines, and it needs 922. Half of it has the same depth: 100 billion scans, 300 workers, 160 stores, a head and a spare.
It is not Full, and cannot show a cliff that lies between the two. One trial, with a profile of two workers.

## The first trial: it holds

**431 s** with four losses, against the eighth's 379 s. No output of a living worker was redone, 1.10 bytes were sent for each one written, and the coordinator used 82 s of CPU.
The totals and ranks were right. We had no DuckDB reference at this size.

The cores limit it: the workers were idle for 6%. In the profiles of two, from the 65th second on:

| Tasks | Tunnels, and the kernel's threads for them | The worker's own process | Idle, the wait after the job included | The rest |
|---|---|---|---|---|
| 58%, of which zstd has 13 and routing 3 | 16% | 11% | 9% | 6% |

No other function has over 3%. What the stages' ends cost: 3 s of planning, 7 s between the scan and the join, 3 s after the join, and 3 s after the window. The merge that follows takes 10 s
and is 56% idle, because five workers hold 1.7 to 2.1 GB each of its input, where the mean is 0.3. [We knew of that](a-real-workers-profile.md#the-last-tasks-of-a-stage), and have not mended it.

**But no link stalled**, although there were 462 machines. So our guess that the size of the network brings the sickness was wrong, or holds only above this size.

## The second trial: sick on purpose

On the same machines and input: five losses, and ten freezes or stalls of 20 s. Every 30 s one more worker's link went bad for 90 s. In turn it lost a quarter of its packets, had 20 Mbit/s, or delayed each packet
by up to 3 s. That is far harsher than the first run at 40 TB, whose links stalled for seconds.

It took **699 s**, with the same answer by hash, and no takeover. So nothing collapsed, but the workers were idle for 34%, and 3.4% of the tasks were reruns of living workers' outputs.
The scan was no slower. The later stages took 443 s where they had taken 175. Redoing cost only 20 s of the cluster. The rest was waiting, and the events showed for what:

| A worker | Was bypassed after | Because |
|---|---|---|
| With delayed packets | 25 to 67 s | Each late heartbeat made it a suspect, and a wait counted only once it had been steady for 3 s |
| With 20 Mbit/s | 30 to 35 s | Its heartbeats queued behind its data. That looked like stalls, which are waited out for 25 s |
| The same, when its orders queued instead | Never. One stage of 10 s took 59 | "It hears no orders" was its only symptom, and hid that readers waited |
| With lost packets | 51 s, and again 68 s later | One reader's healed fetch readmitted it |

All four have one cause. We gave each worker one symptom at a time, with a clock for each, and a real bad link shows them all in turns. The simulator's slow link had never delayed a heartbeat.

## Limping

`simulate ailing` adds that. It then did worse than the machines had: 1,515 s and no end by 1,800 for two seeds of `half`, whose calm run takes 608 s. So its links are harsher than real ones.

[The rule](../crates/scheduler/src/limps.rs): a pause explains overdue fetches only if they get on once it is over. A worker that has been heard for 3 s in all since it faltered, while its fetches stayed
overdue without a break, is excluded. Its readers' whole wait then counts towards redoing its outputs.

Mean seconds of 16 nights of `simulate ailing long`, whose calm run takes 203. A difference of 5 s is noise. The switches are in 871ce6a.

| Rules | Each alone | All but this one, in 24 nights |
|---|---|---|
| None (6 nights) | 1,076 | |
| Sources that several readers wait for | 263 | |
| And one reader is enough, after two spells | 262 | 243 |
| And readers can limp too, if they wait for sources that serve all others | 258 | **257** |
| And no readmission while it limps | 262 | 248 |
| And the verdict need not wait until it is heard again | 260 | |
| And redo before any reader is idle, as for a silent worker | 258 | 245 |
| **All of those** | 240 | 242 |
| And skip the wait for a worker that was bypassed before | 240 | |
| And race its running attempts | 245 | |

The last two and the early redoing gained nothing, and were left out. One reader stays, since without it a trace showed a stage's last task waiting for 60 s.
The nights of short pauses are unchanged to the second. One of 16 workers that drops large packets now costs 3.6 s and not 11.9, and a lossy one 6.4 and not 9.6.

**What went wrong on the way.**

- A sound worker that stalled for 20 s beside a slow reader was bypassed, in one seed of 20,000. Time from before its pause had counted. Now time counts only while the evidence is enough. That
  made the ailing nights 254 s, over 8 of them.
- A test with a fixed seed then blamed a sound worker, on the word of two that heard no orders. Such a worker's trouble no longer counts against its peers.
- That changed another seed into a job without an end, through a fault that had been there before. A heartbeat names only its eight oldest overdue sources. Eight bypassed ones hid three more, for which no rerun was ever ordered.

Of 100,000 seeds, three still blame a sound worker. Before, those three and a fourth did.

## A second question, again written first

Does that rule help on real links? The simulator's bad link is our own guess, and here the kernel cannot delay packets.
Forty workers with a quarter of the depth will do, since the trouble is one worker's and not the crowd's. Three pairs of trials, with and without the rule, while links are bad.

**It helps, by far less than the simulator says.** Three links went bad 15 s apart, one of each kind, from the middle of the scan on. The calm run took 79 s. All answers agreed.

| The first bad link | b8d2858, s | With the rule, s |
|---|---|---|
| 20 Mbit/s | 111 | 107 |
| Delayed | 137 | 104 |
| Lossy | 125 | 109 |

So a bad link costs 9 s where it cost 15. In the first trial with the rule, the scan was slow before any link went bad. That build lacked the last part of the first mend above, and the two others.
The sick trial on 300 workers has not been repeated. All these runs took 295 core-hours, of which the second question took 22.
