# The third run at 40 TB

## The questions, written before the runs

**First, on 24 machines.** [Waves and moves](shuffles-on-a-lean-fleet.md) hold in the simulator, and on disks of 75 MiB in memory. Do they hold on a real file system that
is four fifths full, where a wave is gigabytes, bypasses the page cache, and is freed by punching holes? One machine lacks the 320 GB of input and the 190 GB of workers' disks.
Eight workers have Lean's depth. One trial, with a loss late in the scan, the join and the window, and no store.

**Then on 500.** Eight workers read 1,700 outputs each, and Lean's read 38,000. Does a wide shuffle now move at its usual speed without room for a whole prefetch, and does each of the
three late losses cost only its own worker's work? No smaller cluster has both that width and that depth.
