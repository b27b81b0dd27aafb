"""A write that reaches the store late, whether or not its sender still waits for it."""

import threading


class LateWrite:
    """For `proxy_before`: holds the first write whose path has `part`, and its repeats, until `arrive` is called.

    A write of another length passes, so an abort can overtake the commit that it races.
    """

    def __init__(self, part):
        self.reached = threading.Event()
        self._part, self._first, self._held, self._go_on = part, None, [], threading.Event()

    def __call__(self, method, path, headers):
        if method == "PUT" and self._part in path:
            write = (path, headers["Content-Length"])
            self._first = self._first or write
            if write == self._first:
                self._held.append(threading.current_thread())
                self.reached.set()
                self._go_on.wait(300)

    def arrive(self):
        """Returns once the store has answered."""
        self._go_on.set()
        for request in self._held:
            request.join()
