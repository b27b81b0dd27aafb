# A condition on partitions could kill each coordinator in turn

**Showed** with a `replace_where` that joins a long text to a partition column, over a table of many files. The filter of a job that reads
the table that it writes did the same, as did one of 5,000 conditions, which overflowed the stack. The job was in the log by then.

**Cause.** The coordinator evaluates these conditions when it commits. Functions were kept out of them, but `||` and `CASE` can copy a
constant for each file, and nothing bounded their depth.

**Fix.** Partitions are tested a few at a time, on a stack that is larger than the planner's (`output/condition.rs`). A filter with `||`, a
regular expression or a cast to a list no longer narrows what counts as read.

**Cost.** `replace_where` may use `||` 16 times. A job with such a filter conflicts with more commits of others.

**Tests.** `test_replace_where_kills_no_coordinator` and the one after it in `tests/sharing/test_containment.py`.

**Found by** reviewing and testing the engine after 63ed452.
