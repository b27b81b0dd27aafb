# Four more ways for a cancel to have no abort

**Showed.** Each time the job counted as cancelled, and its id then committed elsewhere.

**Causes.** A retry that was cancelled while `preparing` got no abort, since only a first run did. A job that came during an outage never recorded its table. An
abort that a read-only mount refused was taken for "there is no table". And if `cancel` gave up with 75, nobody wrote the abort.

**Fix.** The cancelled run is aborted, whatever its number. A job asks for its table's name again once the store has answered. A refused abort leaves the cancel
in doubt. And the abort is written before `run` is told of the cancel.

**Tests.** `tests/commit/test_cancels_across_clusters.py`.

**Found by** independent testing of the core, at 50d8d599.
