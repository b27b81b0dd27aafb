"""A token does not cross the network in the clear because its sender has forgotten `--tls-ca`."""

import socket

import pytest
from harness import REWEAVE
from harness.site import Site

TOKEN = "a-token-that-nobody-may-overhear"
TLS_ALERT = bytes([21, 3, 3, 0, 2, 2, 50])


@pytest.mark.parametrize("command", [["jobs", "--token"], ["worker", "--dir", "w", "--worker-token"]])
def test_a_server_with_tls_is_sent_no_token_without_it(tmp_path, command):
    """A name may lead anywhere, so `localhost` stands for a distant host."""
    with Site(tmp_path) as site, socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(60)
        site.start("sender", REWEAVE, *command, TOKEN, "--coordinator", f"localhost:{server.getsockname()[1]}")
        heard = b""
        # A worker keeps trying.
        while heard.count(b"HTTP/1.1") < (3 if "worker" in command else 1):
            with server.accept()[0] as connection:
                heard += connection.recv(65_536)
                connection.sendall(TLS_ALERT)
    assert TOKEN.encode() not in heard
