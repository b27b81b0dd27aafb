# Waiting for a frozen machine

**The problem.** A stopped process was waited for, because its kernel answers the probe. A machine that freezes whole
looks like one that is gone, so after 3 s whatever a job was blocked on was redone, and "a worker stalled for 20 seconds
has its tasks run twice". Waiting always (`--wait-out-silence`) costs every real loss 45 s.

**The choice: wait for as long as waiting is free.** A silent worker's work is left alone, for up to 25 s, while

- every job that it has a part in has a backlog, for each slot, of three times what the redoing and one more task take
  (reruns wait for a slot, their outputs are fetched, and then their readers run), and
- fewer than one worker in twenty has nothing that it can compute.

The second condition is what makes this safe without a model of the shuffle. Where readers have prefetched the silent
worker's outputs, they go on. Where they have not, they starve at once, and the redoing begins after 3 s as before.

A stage that has no readers yet needed no change: a silent worker's tasks there were always redone only in spare slots.
