# A forgotten `--tls-ca` sent a token in the clear

**Showed.** A client or a worker without that flag put its token into its first request, and only then learnt that the coordinator uses
TLS.

**Cause.** Nothing was asked before that request.

**Fix.** Unless the address is a number on loopback, they first ask for `/health` without the token. A server with TLS does not answer
that. A proxy with TLS may, by a refusal or a redirection in plain HTTP, which the first fix took for an answer. Now only a success counts.
A client also used to skip the question for all addresses once one had answered.

It is no defence against someone who can answer in the server's place, and others' drivers do as they are told.

**Cost.** One more request for each command, on a cluster with `--insecure` and tokens. A proxy without TLS must pass `/health` on.

**Tests.** `tests/sharing/test_forgotten_tls.py`.

**Found by** reading, at 50d8d599.
