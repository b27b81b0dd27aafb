# Why the first run at 40 TB collapsed

[That run](the-first-run-at-40-tb.md) was of 31a55ce. Each finding is marked with its source: an experiment **[ran]**, the run's **[record]**, the **[code]**, or **[inferred]**.

## 1. Dispatch saturates the coordinator

[code] Every event, including 1,200 heartbeats a second, runs `Dispatcher::fill_offers` under one blocking lock. The four threads that wait for it also drive the log's writes and the sockets.

| Path | Complexity | [ran] |
|---|---|---|
| While an output is missing, `serve` parks homeless tasks one by one, searching `next_at_home`, `steal` and `place` for each. `need::review` requeues them when that one output returns | Tasks × workers, repeatedly | 79–88% of a collapsed coordinator's CPU. Longest simulated step: 1.9 s |
| `take_back_a_waiting_task` and `steal` search in vain | Workers, every event | A heartbeat costs 250–390 µs, against 2 |

[inferred] Lag makes workers look stalled, so their outputs go missing, which causes more parking.

The store need not be at fault: the same stand-down occurs with the log in a local folder [ran]. Ticks ran at 523 and 528 s, so it was many slow steps; 532–550 s was the takeover [record].

One takeover drops every home, and turns 598 simulated seconds into 974 [ran].

## 2. Verdicts feed themselves

| Verdict [record] | Count | Trigger [code] |
|---|---|---|
| Tasks fell behind | 449 | Under a third of the median CPU share (typically 7% against 42%). The worker's own fetching and serving count against it |
| Orders held up | 308 | Nothing heard for 1.5 s, though the coordinator's heartbeat takes 1 s |
| Paused, outputs redone | 205 | Unheard for about 1.5 s, after any recent exclusion. Redoing's cost is never weighed |

[record] N was 0.5–5.6 s, median 0.9, and 369 s in all. Those condemnations cost 12,062 reruns and 107,700 slot-seconds. Only one hit a machine with a known bad link. Exclusions took 67,600 worker-seconds, and up to 175 workers at once.

[record] Of 597 "orders" and "paused" verdicts, 488 came in bursts; 95 shared one instant. [inferred] So the coordinator's lag caused at most about four fifths. About 30, at 83–94 s, came instead from the first prefetch, which shares the worker's one I/O thread with its heartbeats.

[code] Exclusion and reconnection both discard everything prefetched (`homes::release_worker`, `Session::join`). Others fetch it again, and fall behind in turn [inferred]. The join sent 5.7 TB for 2.4 TB of output, and the summaries 1.4 TB [record].

## 3. The rest

| Finding [record] | Cause |
|---|---|
| 48,418 scan reports, all first failures; 545 concern lost workers | 87% came in bursts against one source, typically 2.8 s after it finished a task. [inferred] Homes arrive together and hit the 2 s timeout. Why the source is that slow is unknown |
| Early idleness | 6 s of planning; then a tenth of the stores had no idle CPU [record] |
| The scan's tail | 64 reruns were deferred from 378 to 415 s. The last 22 tasks took 21 s; their failed downloads named one store [record] |
| 32,696 tiny copies | Lineage makes every summary look dear, and the budget counts only bytes [code] |
| The log, first 520 s | 119 entries a second, so 238 writes, and about 470 reads. Each source report or copy triggers a write [code] |
| 25 GB of disk; median peak 14 | That worker made 9.1 GB of scans and 8.8 of joins, and held 0.8 of copies. The rest was prefetched [inferred] |

## 4. Why tests missed it

[code] The simulator's scheduler takes no time, and its healthy workers report a whole core. The stand-ins of `real_size.rs` finish at once. Earlier 600-machine jobs lasted under a minute.

A prototype added timed stand-ins, a first `simulate night`, and `benchmarks/slow-coordinator.sh` (130 s): one loss and one restart, with the coordinator on a third of two cores.

| [ran] | Stood down | False stalls |
|---|---|---|
| Unchanged | 4 of 5 | 550–938 |
| At full speed | 0 of 1 | 76 |
| Without parking ordinary tasks | 0 of 1 | 0 |
| Without dispatch on heartbeats | 0 of 1 | 0 |

Section 2's loop was **not** reproduced.

## 5. Design

1. Block readers as a group, by the producers that they read. Dispatch only for the worker or group that changed. Steal on ticks.
2. Give the scheduler its own thread and queue. Keep heartbeats and the lease outside it, and judge silence by arrival time.
3. Make suspicion free: it only stops new launches. Redo outputs when readers' actual waiting exceeds the cost, lineage included, within one cluster-wide budget.
4. Count transfers as work, pace prefetches, and give workers' heartbeats their own thread.
5. Keep prefetched input through exclusions and reconnections. List it in the inventory.
6. Carry source trouble in heartbeats, batch tiny copies, and pace log writes.
7. Charge the scheduler's work and transfers' CPU in the simulator.
