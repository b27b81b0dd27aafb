"""A relay before a node's port, which counts what the node sends, and can hold that back or break its connections."""

import contextlib
import socket
import socketserver
import threading


class Relay(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128

    def __init__(self, node):
        super().__init__(("127.0.0.1", 0), None)
        host, port = node.address.split(":")
        self.address, self._node = f"127.0.0.1:{self.server_address[1]}", (host, int(port))
        self._questions, self._answers, self._callers = [], [], []
        # It is called with each piece that the node sends, before that is passed on.
        self.before_answer = lambda chunk: None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def sent_bytes(self):
        return sum(self._answers)

    def questions(self):
        """How many pieces its callers have sent, which is about one for each request."""
        return len(self._questions)

    def hang_up(self):
        callers, self._callers = self._callers, []
        for caller in callers:
            _shut(caller)

    def finish_request(self, caller, _address):
        with contextlib.suppress(OSError), socket.create_connection(self._node) as node:
            self._callers.append(caller)
            threading.Thread(target=_pass_on, args=(caller, node, self._questions), daemon=True).start()
            _pass_on(node, caller, self._answers, lambda chunk: self.before_answer(chunk))


def _pass_on(source, target, sizes, before=lambda chunk: None):
    with contextlib.suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while chunk := source.recv(1 << 20):
            before(chunk)
            target.sendall(chunk)
            sizes.append(len(chunk))
    _shut(target)


def _shut(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
