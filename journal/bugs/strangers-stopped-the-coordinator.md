# Connections without a token stopped the coordinator

**Showed.** Idle connections took all its descriptors, so that it could not write its log and stood by. Unfinished
requests took half a megabyte each. Too many workers did the same as the idle connections, and 256 unfinished requests
kept a worker from its peers.

**Cause.** Nothing counted connections that had shown no token, and no descriptors were kept in reserve.

**Fix.** On both kinds of port such connections are `Strangers`: bounded in number and in time, with the oldest closed
first, so that a crowd cannot keep the door shut. A coordinator reads at most 64 KiB of headers, and divides its
descriptors as `descriptors.rs` says.

At first each connection in a crowd had 250 ms. Of 600 honest ones that came at once over TLS from a busy machine, only the last 256
reached a coordinator, and only the last 192 a worker, whose peers report each such failure. Now each has 5 s, until 32 connections
in a minute have taken up a place and left without a token.

**Cost.** Workers past three eighths of a small limit on open files are turned away, with HTTP 429. A crowd of strangers
holds new connections up for 5 s before it is hurried, and honest ones then have only 250 ms too. A flood that never ends can
still delay new connections.

**Tests.** `tests/sharing/test_strangers.py`, and those in `protocol/src/strangers.rs`.

**Found by** the outside review of 63ed452, which gave the first cases.
