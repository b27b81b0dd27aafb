# The planner lowers the logical plan itself, and waits for each stage

**Problem.** Stage boundaries, join strategies and cuts must come from measured sizes, survive a change of
coordinator, and not inherit DataFusion's assumptions about partitioning. Ballista's wrong answers nearly all come
from those: a shuffle skipped because `Hash(a)` covers `Hash(a, b)`, `CollectLeft` under an outer join, fields that
plan serialization drops.

**Options.** None was measured; this was decided by reading.

1. *Cut DataFusion's distributed physical plan at its repartitions.* Every split would have to prove that nothing
   above relies on the partitioning, and the list of things that do is DataFusion's to change.
2. *Take its single-partition physical plan, and distribute that.* This was the first intention.
   Reading `physical_planner.rs` showed that for aggregates and windows we would only be taking
   apart what it had just put together, to get back what the logical plan says outright.
3. *Lower the logical plan into a small positional plan of our own*, with DataFusion's expressions, accumulators and
   joins inside. Chosen (61f82fd). A task's input has no partitioning that anything could rely on.

**Adapting.** The usual shape is a graph of unresolved stages and a re-optimizer that patches it. Ours is a recursive
`async fn` that awaits a stage and goes on, so a join reads as "shuffle the small side; if it is small, broadcast".
Scalar subqueries and recursive queries became a few lines each.

**Resuming.** The state of such a function cannot be logged. Instead a stage's name is the hash of its plan and
tasks, and the log holds the stages and their tasks' first reports. A successor runs the planner from the top, and
known stages answer at once. If it ever planned differently, it would only run new stages: slower, never wrong. The
same lookup makes a subplan that is used twice run once.

**Cost.** An operator always reshuffles, even if its input happens to be grouped by its key. That is also why a split
survives the next operator wanting the same key.
