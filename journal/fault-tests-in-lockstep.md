# Fault tests move the job in lockstep

**The problem.** A fault test is worth something only if the fault strikes while the victim holds output that is
needed. A job small enough for a test ends in about a second, and the tests share a machine with each other.

**Options.** Only the last was built.

- *Sleep, then strike.* Where the job is by then depends on the load, and a fault that comes after the commit passes
  for free.
- *Watch the events, then strike.* Better, but the job runs on between the event and the signal, for as long as the
  test's own process is kept off its core.
- *Hooks in the engine that wait for the test.* Exact, but they put test code on every path, and test a program that
  is not the one shipped.
- *Lockstep.* Until the last fault, SIGSTOP and SIGCONT let the workers and the coordinator run in turns. Workers can
  finish only what they were given, so one turn's progress is bounded whatever the load. Then the runner reads the
  events, works out who has the only copy of a needed output, and strikes that worker while it is still paused.

**What it costs.** Nodes are stopped in the middle of whatever they do, but the coordinator never runs at the same
instant as a worker before the last fault. The benchmarks make up for that: they strike by the clock, pause nothing,
and check their events with the same judge.

**The observer must keep up.** At first each turn parsed and replayed all of the job's events. In trap 11, with 330
turns, that came to 2.6 million events and 58 of the test's 68 s, and on a busy machine the test took 208 s of the 300
that it may wait. The runner still reads the whole text until it holds still, but parses only what is new, and the test
took 23 s. The workers' turns and every limit are as they were.

**And it must wait for the log.** Starts and finishes linger for 20 ms before they are logged, so the events can hold
still while they are behind. Each look therefore [waits 30 ms first](tests-changed-after-failing.md#faults-struck-late).

The steps of the commit are too close together for any of this, so there the coordinator has one hook,
`REWEAVE_CRASH_AT`.

**Namespaces have no names.** Named namespaces and bridges outlive a test that is killed. Each of ours lasts only as
long as a process is in it, and the bridge is inside one of them, so no packet can reach the real network.
