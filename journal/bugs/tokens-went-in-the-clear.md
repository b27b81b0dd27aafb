# Beyond loopback, tokens went in the clear by default

**Showed** in the guide, which only warned of it.

**Cause.** A listener beyond loopback asked for tokens, and not for a certificate.

**Fix.** It asks for both, or for `--insecure`, which already meant that the network is trusted. Tokens that are set are still checked under
it. A client that is given no `--tls-ca` still sends its token in the clear, since it cannot know what the operator chose.

**Cost.** A cluster with tokens and no certificate needs one more flag.

**Tests.** `test_beyond_loopback_a_server_takes_no_tokens_in_the_clear`.

**Found by** listing the known bugs from the documents, at 31fb1c37.
