# Waiting for a frozen machine

**The problem.** A stopped process was waited for, because its kernel answers the probe. A machine that freezes whole
looks like one that is gone, so after 3 s whatever a job was blocked on was redone, and "a worker stalled for 20 seconds
has its tasks run twice". Waiting always (`--wait-out-silence`) costs every real loss 45 s.

**The choice: wait for as long as waiting is free.** A silent worker's work is left alone, for up to 25 s, while

- every job that it has a part in has a backlog, for each slot, of twice what the redoing and one more task take, and
- fewer than one worker in twenty has nothing that it can compute.

The second condition makes this safe without a model of the shuffle. Where readers have prefetched the silent worker's
outputs, they go on. Where they have not, they starve at once, and the redoing begins after 3 s as before.

A stage that has no readers yet needed no change: a silent worker's tasks there were always redone only in spare slots.
That covers the scan, which is most of the gain.

**How much backlog.** These are the simulator's figures on 3adf5e1, from `simulate freezes` and `simulate sweep`, at 20
even moments of the job (40 for a loss on Long). A freeze lasts 20 s.

| Backlog, in times the redoing | Real size: freezes that rerun nothing | A real loss costs, mean and worst | Long: freezes | A real loss |
|---|---|---|---|---|
| 4 | 12 of 20 | 0.8 s, 4.2 s | 9 of 20 | 2.2 s, 8.3 s |
| **2** | **15 of 20** | 0.8 s, 3.3 s | 9 of 20 | 2.2 s, 8.3 s |

So a freeze reruns nothing over about three quarters of the real job: all of the scan but its last 25 s, and the first
half of the join and of the window. Long's stages after the scan are too short to wait in.

**Tried and left out: a long job always waits.** This was a second reason to wait, beside the backlog:

```rust
let is_long = |job: &Job| job.compute_ms >= 8 * stall_ms * state.schedulable_slots();
state.quiet_ms(id) < stall_ms
    && state.workers.iter().all(|(&other, it)| other == id || it.liveness.suspicion != Some(Evidence::Silent))
    && state.jobs.values().filter(|job| job.workers.contains(&id)).all(is_long)
```

These are from `simulate freezes real 20` and `simulate storm real 5 8`, just after 50d8d599. The calm job takes 585 s.

| | Freezes that rerun nothing | The worst freeze costs | 30 silent losses an hour cost, mean and worst |
|---|---|---|---|
| **By backlog alone** | 15 of 20 | 5.8 s, and 144 reruns | 1.3%, 2.3% |
| A long job always waits | 20 of 20 | 18.2 s | 3.0%, 6.1% |

It spares the reruns, but the job ends later, even after a mere freeze. One wait at the end of the scan is over 3% of the night, so
`at_the_real_size_30_losses_an_hour_add_at_most_3_percent_and_120_at_most_10` failed, and no budget of waits could pass both. That limit was kept.

**Wrong guess: that a wide margin is free.** The estimate of the redoing already takes the worker's dearest output with
its whole lineage, 15 to 20 s in the real join. Four times that was more than the join ever had left for 20 s on end,
so the rule never applied.
