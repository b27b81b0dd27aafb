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
| Spilling | The limit is written in the plan, and is not the worker's own: see [overruns](answering-an-overrun.md) |
| Hash sets behind `count(DISTINCT)` | DISTINCT is a grouping of its own |
| Unstable sorts | Ours is stable |
| `random()`, `uuid()` | Seeded by the stage's content and the task's index |
| Bytes under a NULL | Never written |

The planner's tests run every task twice and compare digests. What still differs (`array_agg(DISTINCT ...)` keeps a
hash set inside DataFusion) is caught by the digest, and its readers are redone.

**What it costs.** A worker with more memory than was planned spills as early as the others, and one with less must
hand back a task that it could have finished by spilling sooner.
