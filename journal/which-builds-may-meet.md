# Which builds may meet

**Problem.** A worker of another version was refused, but every build called itself `0.1.0`. Two builds that hash a key
differently would put it in two buckets, and no digest would notice, since each reader gets exactly what was written.
We found this by reading, and not from a wrong answer.

**Options**, none of which needed timing:

- *A number that we raise by hand.* It is forgotten just when the change looks harmless.
- *The commit.* A build from an archive or in the Dockerfile has none, and a change to a guide would split a fleet.
- *A hash of the program.* It would keep ARM workers from an x86 coordinator.
- *A hash of the sources* that decide a task's bytes and messages, and of `Cargo.lock`.

**Choice.** The last ([`build.rs`](../crates/protocol/build.rs)). It is too strict, as a changed comment also counts. That
costs an upgrade of all nodes together, which the guide asks for anyway.
