# A fleet that follows the work

**Problem.** A job was planned for the workers that it found. One that began on one slot had 18 tasks for its hot join, and could use 32% of the 48 workers that
came a moment later. The gauge for scalers counted planned tasks, so in one job it went 142, 18, 118, 1, 125, and a join without a key set it to 5,391.
Nothing said which worker should go. An orderly shrink counted as a loss, and each `kubectl apply` put the fleet back to 8.

## Planning for workers that come later

A successor must plan the same stages, and the planner runs a query's branches side by side. So the number of slots must not depend on when a stage happens to be planned.

| Option | Why, or why not (only the last was built) |
|---|---|
| Read the fleet's size whenever a stage is planned, and log it with the stage | A stage is found by the hash of its plan, which is known only once the size has been used |
| Change the settings only when no stage is running | Which moments those are depends on the order in which two branches finish, and a replay has another |
| A shared cell, replayed in the log's order | Settings could change between the two sides of a join, and the planner also waits for storage |
| **The slots travel with the data** | They are logged with a stage's end, and its readers are planned for the most that their inputs have. No order matters |

A shuffle that was written for one slot has few buckets. Dividing it for 48 would make each bucket look like a hot key, so its readers are planned for at most a
quarter as many slots as it has buckets. The next shuffle then has enough. Plans never shrink, since extra tasks cost little.

**That did nothing for the hot join.** Its two scans end within milliseconds, before anybody has come. Its pairs were divided into 16 tasks for each slot,
to keep tasks from being tiny. It now gets up to 1,024 whoever is there, as long as each is eight times the usual size. And **no rule helps a first scan**, which is
most of the nightly job. That is what `--plan-for-slots` is for. We did not plan every job for some fixed large fleet, since each laptop would pay for it.

With 47 of 48 workers joining after its first stage was planned, the hot join had 192 tasks where it had had 18, and could use 91% of them. The nightly job's join had 115 tasks
where it had had 39, and its scan still had 28. With `--plan-for-slots 48` both jobs were planned as on 48 workers, and the hot join could use 98%. The nightly job's use could not be judged on that crowded machine:
a few of its tasks took ten times their usual CPU, so it came to 30 to 40% with any plan, and with the older build too.

## The demand

The work left comes from [the estimate of the time left](time-left.md), as CPU time, stretched by how long tasks have held their slots for each second of CPU.

| Option | Why, or why not (only the last was built) |
|---|---|
| Unfinished tasks, smoothed by the scaler | It knows nothing of their length, or of a deadline |
| The work left over a fixed time, as in Dask | It falls as the job gets on, so the fleet melts and the job's end recedes |
| The work left over the time until the job is due | It is steady while all goes well, and explodes as that time nears |
| **That, with a floor under the time, and kept at its highest** | Finishing early costs the same slot time, as long as the slots are busy. So it falls only for a lack of tasks, or once it is twice the need, and only after a wait |

- **A runaway** cannot be told by its length, since the night is long too. But the cost model never multiplies rows, so it gives what a job of that input should take. Eight times that
  leaves room for slow cores and costly expressions. A deadline lifts the bound.
- **A far deadline** would have asked for 24 workers for the night, whose disks cannot hold its shuffles. So disks set a floor.
- **A takeover** would have begun at one slot, and the scaler would have removed the fleet. So the demand is logged when it changes by a sixteenth.
- **Aiming at half the time to a deadline** made a job that was 15% behind at that moment ask for 16 times its fleet. It now spreads what is left over a quarter of the time that remains.
- **The first worker of a night** gave an estimate of days, and so an alert. No estimate is now given until the stated fleet would have finished two tasks for each slot.
- Small jobs ask for parts of a slot, which are added up before they are rounded. Forty analysts would otherwise flicker between 0 and 40.
- From zero there are two steps, one worker and then the rest, because a plan needs a slot's memory. That costs one more start of a worker.

Under a simple scaler, the demand only rose while the job ran, and the workers were paid for [1.04 to 1.11 times](../docs/benchmarks.md#a-fleet-that-scales-from-zero) their busy time.
It rose in steps, from 1 to 5, because that build was several times slower than the cost model. One job that aimed at 120 s then ended after 88, since the highest demand is kept.

## Shrinking

The scheduler already handed over a leaving worker's outputs, and the new tests found no rerun when four of six workers left at a fifth, half or four fifths of a job.
Only the counting was wrong. But a worker that was killed in mid-handover had the same `evidence` as one that had finished, so leaving those out would have hidden real losses. It now has `gone`.

KEDA was the scaler before, and was never tried. It cannot say which pod should go. A hundred lines of Python now do both, outside the engine. On a real control plane:

- The old manifest did reset a fleet of 5 to 8.
- **Removing `replicas` is not harmless.** The first `kubectl apply` after that left one worker, so the changelog has a step for it.
- With deletion costs, the one busy worker of four was the one that stayed.
