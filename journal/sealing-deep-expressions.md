# Each node of an expression is sealed in bytes of its own

Written afterwards, from the code and from 02f6598. No figures were recorded for this change.

**Problem.** Expressions travel to workers in DataFusion's protobuf form, and the decoder refuses messages that nest a
hundred deep. An operator takes two levels, so fifty columns joined by `||` were planned and then could not be run.

**Choice.** DataFusion calls a hook for each child of a node. [Ours](../crates/operators/src/codec.rs) encodes the child
by itself, and leaves it in the parent as opaque bytes. No decoder then sees more than one node, and the format of each
node is still DataFusion's. `tests/sql/test_jobs.py` runs chains of 120 terms.

**Cost.** A node's bytes are copied once for each node above it, which the planner's
[limit on depth](huge-queries.md) keeps small. Turning off the decoder's limit would have been less code, but it is a
feature of the whole build, and so would hold for messages from Flight SQL clients too. The history does not say
whether that was weighed at the time.
