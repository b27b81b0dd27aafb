"""A token does not cross the network in the clear because its sender has forgotten `--tls-ca`."""

import select
import socket

import pytest
from harness import REWEAVE
from harness.site import Site, kill, wait_until_prepared

TOKEN = "a-token-that-nobody-may-overhear"
TLS_ALERT = bytes([21, 3, 3, 0, 2, 2, 50])
PROXY_ANSWERS = [b"HTTP/1.1 %d Use TLS\r\nContent-Length: 0\r\n\r\n" % status for status in (400, 308)]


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


@pytest.mark.parametrize("answer", PROXY_ANSWERS, ids=["refusal", "redirection"])
def test_a_proxy_with_tls_that_answers_in_plain_http_is_sent_no_token(tmp_path, answer):
    with Site(tmp_path) as site, socket.create_server(("127.0.0.1", 0)) as server:
        address, heard = f"localhost:{server.getsockname()[1]}", b""
        client = site.start("sender", REWEAVE, "jobs", "--token", TOKEN, "--coordinator", address)
        while client.poll() is None:
            if select.select([server], [], [], 0.1)[0]:
                with server.accept()[0] as connection:
                    heard += connection.recv(65_536)
                    connection.sendall(answer)
    assert heard and TOKEN.encode() not in heard


def test_a_standby_with_tls_is_sent_no_token_after_a_coordinator_without(tmp_path):
    with Site(tmp_path) as site, socket.create_server(("127.0.0.1", 0)) as standby:
        standby.settimeout(60)
        coordinator = site.coordinator()
        site.addresses.append(f"localhost:{standby.getsockname()[1]}")
        site.submit("load", "COPY (SELECT 1 AS n) TO 't' STORED AS DELTA", "--token", TOKEN)
        site.addresses.pop()
        wait_until_prepared(site, "load")
        kill(coordinator)
        with standby.accept()[0] as connection:
            assert TOKEN.encode() not in connection.recv(65_536)
