# The coordinator at 400,000 tasks

**Problem.** The real job has 400,000 maps and 10,000 pieces on 600 workers, and no test machine has its data. The
coordinator must get through it in 3 minutes and 2 GiB, and resume it in 30 s.

**Method.** `crates/cli/examples/real_size.rs` starts the real coordinator, with its planner, log and sockets, on
400,000 empty files. 600 stand-in workers finish every task at once. It kills the coordinator half-way through the
pieces. Each row is one run on 32 shared cores at a load average of 110 to 330, so the times are rough and on the high
side. The memory figures are the firm ones.

| Version | Peak, first coordinator | Peak, successor | Kill to next finished task | Whole job |
|---|---|---|---|---|
| da0235a | 1.2 GiB | 2.2 GiB | 11.1 s | 37.0 s |
| The same, without huge pages | 0.94 GiB | 2.0 GiB | 8.1 s | 47.4 s |
| e3f0774: pilots drawn from a sample of the files | 1.1 GiB | 2.2 GiB | 10.1 s | 46.0 s |
| 0ee435a: one table of locations, with corrections | 1.1 GiB | 1.4 GiB | 4.0 s | 32.7 s |

**Two wrong guesses.** The successor's extra gigabyte came and went within seconds, so it looked like the allocator,
and then like the planner running again, which cut every file into parts to keep 64 for the pilot. Neither change moved
the peak.

**The cause** was in the profile all along, as `Arc<[T]>::from_iter_exact`. The table of locations was built once and
shared, until it changed. After a takeover each returning worker changes it and then needs it, so each got a copy of
its own, 4.8 MB, that waited in its connection's queue. That is tasks x workers. Now a worker gets the shared table and
a short list of corrections, and the table is rebuilt when those reach 1 entry in 32.

**Still tasks x workers:** every worker is sent every location once. The connections send a table in frames of 8,192
entries and yield between them, so that buffers stay small and heartbeats are read meanwhile.

**1,000 real worker processes** (`reweave up --workers 1000`, 0ee435a, load average about 150) had all joined 9.2 s
after the command began, their own start included. The coordinator peaked at 76 MiB, and used a fifth of a core for
their heartbeats.
