# The waits for several sick workers added up

**Showed.** With four workers of five cut off from their peers, or with hung disks, jobs of a few seconds took 50 to 100 s. In the simulator
nearly half of such clusters kept a job for over 45 s.

**Causes, and fixes.**

- Only one end of one cut was blamed at a time, and each began with no delay, so every cut cost its own 9 s. Now a cut's time runs for both
  its ends, even while other jobs keep the reader's slots busy. It runs twice as fast while a third of the workers are excluded.
- A readmitted worker had trouble with fewer peers than the one that had been doing all the work, so that one was excluded, and its work redone.
  Now a cut is blamed first on an end that was cut off before and is on probation.
- The last worker is never excluded, even if it hangs. Now, among four or fewer, the only one that gets on is spared, and those that were cut
  off are readmitted if none does. Among more, an outage of the store would otherwise turn the whole cluster over to a worker that is cut off.
- A disk showed that it hung only when work moved to it, after the first stall had been waited out. Now all workers write and read a byte
  every 5 s while any is in trouble.
- A job was charged for its attempts on stuck workers, and so got no share of the one slot that was left. Now it is not.

One of 160 simulated clusters with cuts and hung disks now keeps a job for over 45 s, for 48. With cuts alone the longest wait is 29 s.

**What failed.** Excluding a worker as soon as one attempt that hung on its mount is overtaken halved the long waits for mounts. It was dropped: after
an outage of the store it would exclude sound workers. Counting each end's cuts by direction spared the only reachable worker in two clusters of three, and
not in one of seven, but was no cure, and a cut that nobody has tried again may have healed.

**Still open.** A sound worker may still be called `partitioned`. Hung mounts have [a page of their own](waits-for-hung-mounts-added-up.md).

Nine of the simulator's seeds from 1,100,000 to 1,190,000 showed needless reruns. In seven a sound worker among four or fewer is blamed for
another's slow or lossy link, which is a known issue. In one, [a late heartbeat](a-late-heartbeat-cost-a-worker-its-outputs.md) cost an excluded worker
its outputs. The ninth was the oracle's gap: it knew that guarantee 4 has input redone for
an attempt that has hung for 30 s on a disk, but not for one whose process was frozen.

**Cost.** There is a new order, `CheckDisk`. A check that the page cache answers proves nothing, and then the disk is found by its first task as before.
A worker that has just been at one end of a lasting cut gets less patience for the next.

**Tests.** The simulator's `the_waits_for_four_sick_workers_of_five_do_not_add_up`, and `test_a_disk_that_hangs_is_found_before_work_moves_to_it`.

**Found by** the outside check, with `most_sick`.

## A cut that was called `slow` did not end early

**Showed.** Once, with `most_sick`. A worker's port was cut for 100 s. Just after that healed, the other four lost their disks or the store. The sound
worker stayed excluded for 66 s more, and three jobs stood still.

**Cause.** When nobody in use is fit, `readmit_those_due` in `stragglers.rs` ended only the exclusions whose symptom was a cut. If packets are dropped, a fetch
is overdue after half a second but fails only after 2 s, and half a second of delay excludes a worker on probation. So it is bypassed as `slow` before the
cut is reported, and the verdict on a bypassed worker is never revised.

The saved events begin after that worker was excluded, so its symptom is inferred. Another worker returned 2.5 s after the disk of the last one in use
began to hang, which is when the rule fires. The sound one was passed over then, and returned 63 s later, when nothing else changed. The simulator shows the
same by itself. Of five workers one is cut off for 50 s and again from 106 s, and the others hang from 130 s. In seven seeds of eight it is called `slow`, and a
job takes over 100 s. In the eighth it is called `partitioned`, and the longest takes 35 s.

**Fix.** Every exclusion for a wait on a transfer now ends early when nobody in use is fit. No job of those eight seeds then takes over 39 s. It does
not help a sound worker that was excluded for computing slowly. On real processes, a worker whose slow link had healed came back 6 s after the
others hung, where jobs had stood still for 106 s. With `most_sick`, short jobs still took up to 53 s.

**Cost.** During an outage of the store, a cluster of four or fewer also readmits a worker whose link really is slow, and has to exclude it again.

**Test.** The simulator's `a_worker_that_was_cut_off_on_probation_is_readmitted_when_all_others_hang`.
