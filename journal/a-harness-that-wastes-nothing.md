# A harness that wastes no machine time

The first run at 40 TB took 800 core-hours: 10 minutes to start 921 machines, 13 to generate the input, and 15 core-hours for each minute of the
job. It showed four faults in `benchmarks/cluster`, which had no test, so that each had waited for a cluster to find it. The harness now runs
in CI, with a network namespace for each machine. None of the changes below has yet met real machines.

## Help that starved the last stores

Workers help to fill the stores, by claiming parts. A worker asked a store that was not yet full for each of its 52 parts, and again at its
next poll. Once two stores were left, 600 workers did so to those two, whose one core then never finished their last parts. That took four of the
13 minutes, or 60 core-hours.

"Not full" and "has parts to claim" are different things. Whoever finds all of a store's parts claimed now tells the head, and nobody asks that
store again. A worker also lists the claims in one request before it tries any.

## A store that is reclaimed

One store of 320 was lost within 35 minutes. At that rate a job of ten minutes meets a lost store one time in four. Being past the scan does not help,
since a lost worker's scans are redone, from files on most stores.

| Option | Why not |
|---|---|
| Keep each file on two stores | Twice the stores, and twice the disk to fill |
| Replace the machine, and fill it again | Its 625 million scans take one core over ten minutes, and help from the workers would spoil the measurement |
| Replace it, and generate files on demand | Somebody must notice, and a new machine takes a minute or two, for which reruns wait |
| Give its address to a spare | A tunnelled network drops packets for addresses that it did not hand out |

So the engine knows each store by a name, in an `/etc/hosts` that only the harness's children see. A spare watches the stores, and takes over the
name of one that is silent for 8 s. It generates a file when it is first read, which took 0.65 s for one of 14 MB. Eight cores so make more than the 2 million
scans a second that one store serves during the scan. They cost about 4 core-hours a run.

The engine pins each file's ETag, which our server derives from size and time. All input files now get one fixed time. A hash of the content would
have cost each store a pass over 20 GB.

## A reference that never ended

`answers.py` generated parcel files until it got an empty folder. The generator had since learnt to write a file without rows for such a shard.

## A trial that could not be stopped

`--timeout` was fixed before anybody knew how the run would go, and one request for the events, with 10 s to answer, was all that stood between
a collapse and the loss of its record. Now the head prints reruns and takeovers as they happen, a file stops the trial, and the events are asked for
until a coordinator that stood down is active again.
