# Giving each part of the scheduler its own state

**The problem.** Twelve files added methods to one `Scheduler`, so any of them could change anything, and they imported each
other in circles. `Worker` had 18 fields, where it now has 10, and nothing was asserted.

**The choice** (96bcb59). The jobs and the workers are one `State`, since every rule reads them. A part that remembers anything
else has a struct with private fields, and a part that does not is a module of functions over `State`. Only `lib.rs` knows
them all. A function's arguments now show what it can change. The price is some 280 lines of code, mostly imports,
arguments and assertions.

To show that behaviour had not changed, we compared whole traces of 953 seeds before and after. All but ten were identical.
In those, a worker whose attempt has been overtaken is now judged before the winner's output is copied, and not after.

**Assertions.** Each new record is checked before it can reach the log, in production too. Records that are replayed are not,
since a panic there would repeat at every restart. The simulator also compares all tables after each step of its small seeds.

**Two things that looked like duplicates.**

- A worker's *rest* after three failures looks like an exclusion by `stragglers`. But that rule compares a worker with its peers,
  and blames nobody while most of them are in trouble. With two bad disks among three workers, the bad ones would then spend
  every task's retries. So a rest is a back-off, and now stands beside the task's in `backoff.rs`.
- A worker's speed was kept in two files. It is now one struct, but still has two measures: finished tasks say how much work
  to give it, and heartbeats show a worker that finishes nothing.

**Overflow checks** are always on in our crates, except the five that touch every row. Those have them in their unit tests,
through a wrapper of the compiler. A profile for tests would have compiled DataFusion a second time.
