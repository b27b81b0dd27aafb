# The machine's other users could use a cluster, and read its state

**Showed.** While `reweave up` ran, any user of the machine could read and write its owner's files. A `--state` folder
that already existed kept its loose permissions.

**Cause.** Loopback keeps out other machines, and was taken to keep out other users too.

**Fix.** Where no token is set, a coordinator or a worker asks the kernel who owns the other end of the connection
(`protocol/peer.rs`), and serves only its own user and root. A token in a file was the alternative, but browsers and
drivers would have needed a step more. The kernel calls a closed socket root's, so that is refused. The coordinator
closes `--state`, or its own folders there. It kept two lists of those, and one lacked `jobs-copy`, so the scripts of failed jobs
could be read beside a `lost+found`. Now there is one list.

**Cost.** Users who shared a cluster without tokens now need `--users` or `--insecure`. Coordinators that share a folder
must run as one user.

**Tests.** `tests/sharing/test_strangers.py`, as root.

**Found by** the outside review of 63ed452, which gave the first cases. The testing of operations found `jobs-copy`.
