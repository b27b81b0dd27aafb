# Connections without a token stopped the coordinator

**Showed.** Idle connections took all its descriptors, so that it could not write its log and stood by. Unfinished
requests took half a megabyte each. Too many workers did the same as the idle connections, and 256 unfinished requests
kept a worker from its peers.

**Cause.** Nothing counted connections that had shown no token, and no descriptors were kept in reserve.

**Fix.** On both kinds of port such connections are `Strangers`: bounded in number and in time, with the oldest closed
first, so that a crowd cannot keep the door shut. A coordinator reads at most 64 KiB of headers, and divides its
descriptors as `descriptors.rs` says.

**Cost.** Workers past three eighths of a small limit on open files are turned away, with HTTP 429. When hundreds
connect at once, one that has not shown its token within 250 ms may have to connect again. A flood that never ends can
still delay new connections.

**Tests.** `tests/test_strangers.py`.
