# The coordinator at 400,000 tasks

**Problem.** The real job has 400,000 maps and 10,000 pieces on 600 workers, and no test machine has its data. The
coordinator must get through it in 3 minutes and 2 GiB, and resume it in 30 s.

**Method.** `crates/cli/examples/real_size` starts the real coordinator, with its planner, log and sockets, on
400,000 empty files. 600 stand-in workers finish every task at once. It kills the coordinator half-way through the
stage that reads the maps. Each row is one run on 32 shared cores at a load average of 110 to 330, so the times are rough and on the high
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

## Readers times missing outputs

**The problem.** By 1bc1e21 the job took 72 to 80 s, and tasks finished again only 21 to 43 s after the kill. The
profile was led by the scheduler's `settle`, and workers looked stalled, because their heartbeats waited behind it.

**A wrong guess** was 32754c6, which launches first runs whose input is missing. But the costly lines are in 0ee435a too.
It is the *plan* that has changed. The planner now counts a window's working space, so it wants 17,600 pieces of these
narrow rows. A pilot made at most 13,107 cuts, so a recut of 9,000 tasks came first, and the kill fell there. Each of
those tasks reads its own range of the maps.

**The cause.** When the first reader of a range came or its last went, the scheduler looked again at every missing output
in the range. That was cheap while readers shared one range. With a range each, and 400,000 outputs missing until their
workers are back, every task that started cost up to 200,000 looks. A join's slices read such ranges too.

**The fix** (3fae6f1). [`Demand`](../crates/scheduler/src/sums.rs) is now a segment tree, which can name the missing
outputs that no other reader wants. Only their need has changed. A test in the simulator counts the looks: after a
takeover there were 121 for each task, and there are 3.

| | Load average | Kill to next finished task | Whole job | Coordinator's CPU | Its peak |
|---|---|---|---|---|---|
| The coordinator killed, before | 29 | 42.6 s | 77.3 s | 65 + 61 s | 1.5 GiB |
| After | 28 | 6.3 s | 42.7 s | 44 + 24 s | 1.7 GiB |
| 30 workers killed at once (`--lose 30`), before | 91 | 61.2 s | 153.5 s | 160 s | 1.4 GiB |
| After | 72 | 3.2 s | 44.8 s | 64 s | 1.5 GiB |

So mass losses had the same fault, which nobody had measured. Thirty now cost at most 8 s of CPU, which includes 18,000
reruns and the rest of the job. The job is still 10 s longer than at 0ee435a, and has a stage and 16,600 tasks more.

**The recut was a real cost**, which the 40 TB job would have paid too: any shuffle that needed more than 13,107 pieces
moved a part of its rows twice. That bound allowed for every key being just heavy enough to earn three more cuts. The
planner now tries up to 32,768 steps, and widens them only if the cuts do come to too many. The real size has no recut
any more: 20,123 pieces follow the maps directly.
