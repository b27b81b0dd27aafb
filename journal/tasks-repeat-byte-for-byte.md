# Tasks repeat byte for byte, and digests are order-sensitive

**Problem.** A rerun's output must never be mixed with the one it replaces unless they are the same. The first design
was an order-independent digest of rows. But slices by row position, ties broken by position, `LIMIT`, and float
sums all depend on order, and such a digest would call two outputs equal that a reader can tell apart. It also costs a
hash of every row.

**Choice.** Make the bytes repeat, and hash the blocks, which are hashed anyway for their checksums (e337967).

| What would differ | What we do |
|---|---|
| Arrival order of blocks | A reader decodes in producer order, and batches end where blocks say |
| Partial aggregates that flush under memory pressure, or give up | Our own operator, which flushes at a size written in the plan |
| Spilling | No operator spills. The planner sizes tasks to the smallest worker |
| Hash sets behind `count(DISTINCT)` | DISTINCT is a grouping of its own |
| Unstable sorts | Ours is stable |
| `random()`, `uuid()` | Seeded by the stage's content and the task's index |
| Bytes under a NULL | Never written |

The planner's tests run every task twice and compare digests. What still differs (`array_agg(DISTINCT ...)` keeps a
hash set inside DataFusion) is caught by the digest, and its readers are redone.

**What it costs.** Without spilling, a key that cannot be split and does not fit is an error, raised before the task
runs and naming the key. And a worker that joins mid-job with less memory than any at the start may be handed a task
that it cannot hold.
