# A bad link between zones

With 12 workers in two zones, a cut between them made a job take 3 to 5.6 times its calm time at 31a55ce, and a slow link 4.8 to 6.2 times. One zone alone takes 1.8.
Workers of both sides were blamed in turn, 41 times in the worst run, so neither side stayed whole.

**The choice.** Workers say their zone. When most of a zone is overdue for readers that wait for nobody nearer, those waits count against the link. The lesser
zone is then bypassed as a whole, by [the rule and the budget for one worker](reactions-that-cost-less.md). That holds for all jobs. To give each job a side of its own would use
both, but reachability would then be a fact of each job, and `need` would have to know it. We did not build that.

Two runs of each, with real processes and links slowed to a calm run of about 30 s. The first is from before the last three changes below, and blamed just the six workers of
one zone, once. The machine was busy, which slowed the chain's calm runs and so flatters its ratios.

| Over calm | Nightly | Chain |
|---|---|---|
| Cut at 60% | 1.98, 2.12 | 1.59, 1.32 |
| 6 Mbit/s apart from the start | 1.95, 1.88 | 1.59, 1.33 |

**Wrong guesses**, on a simulated job that takes 64 s in one zone, with a cut after 21 s of its 33:

| | Wall s |
|---|---|
| The first try, which added up the lineage of each needed output, and so counted the scans twice | 110 |
| Counting each output that only that zone has, once | 106 |
| Counting a lone reader's wait too. At the end of a stage there is no other, and 16 s went uncounted | 98 |
| Dividing the redoing by all slots, and not by those that stay, since waiting idles them all | 85 |

With real processes, a small job then sometimes got single workers blamed. Two readers had to wait at the same moment, and now they may do so one after the other.

The bytes that cross are counted by their readers, and are not logged, so that the job log's format stays. After a takeover the summary says "at least".

**A zone was let back too soon.** Of six later runs of the nightly job with the slow link, one took 2.82 times the calm time, and one 4.48. In the latter's events the zone made way twice, and was
back 5.7 s later each time. Excluded workers are readmitted when all the others hang, and a task counts as hanging once it has waited 5 s for a store. That fits six workers which all redo scans over thin links.
A zone now returns for that reason only once each of the others has been held up for 30 s. A scenario shows it, and in 20 later runs whose events we kept, no zone came back.

**The dearer side made way.** Those runs still took 58 to 71 s, against a calm 28 or 29 s, and one more took 88 s. Of two equal zones, the one with fewer outputs made way. That was
mostly the one whose worker had spent the whole scan on the one file that cannot be split. So the job waited 17 s, as long as redoing takes, and then redid it for as long again.
The tie now goes to the zone whose outputs are sooner redone.

| A tie goes by | Runs | Load | Waited, s | Wall, s |
|---|---|---|---|---|
| The number of outputs | 20 | 51 to 134 | 11 to 19 | 58 to 71 |
| The time to redo them | 8 | 83 | 6 to 8 | 52 to 56 |

The gain is all in the wait. We had expected the redoing to shrink too, but the next stage still follows the verdict by 15 to 19 s.

That change alone failed `a_job_moves_to_one_side_of_a_cut_between_zones`. Of three zones, only two were still reading by the time of the verdict, so the
one that was cut off tied with a sound one, and both sound ones made way in turn: 112 s where it takes 55. The count of outputs had hidden that. Bad links are now remembered
until the verdict, and 220 simulated cuts each of two and of three zones have the same mean and worst times as before. If only one link is ever seen to be bad, either of its ends may still be chosen.

With both changes, at a load of 90, the nightly job takes 1.65 to 1.76 times its calm time with the slow link, and 1.69 to 1.91 with the cut. The chain takes 1.26 to 1.34, and 1.41 to 1.52.
