# A worker that waited for a route did not end on SIGTERM

**Showed.** With `--listen 0.0.0.0`, and a coordinator whose name did not resolve, it logged "draining" and stayed.

**Cause.** Only its session heeded the notice, and that begins once the worker knows its own address.

**Fix.** The wait for a route heeds it too. That costs nothing.

**Test.** `test_a_worker_that_waits_for_a_route_ends_when_it_is_told_to_drain`.

**Found by** the testing of operations.
