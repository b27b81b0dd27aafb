"""Nodes that reach their bucket through a gateway, which holds or refuses chosen requests."""

import threading

from harness.command_line import SMALL
from harness.site import Site, wait_until

from .imitation import Imitation, refusal


class Hold:
    def __init__(self, matches):
        self.matches, self.reached, self.released = matches, threading.Event(), threading.Event()
        self.release = self.released.set

    def wait(self, process):
        """Returns once a request is held, or the process has ended without making one."""
        wait_until(lambda: self.reached.is_set() or process.poll() is not None, "the request")


def through_gateway(site, rule):
    """The nodes and clients that start from now on use it."""
    gateway = Imitation(site.store.address, rule)
    site.env["AWS_ENDPOINT_URL"] = gateway.url
    return gateway


class Bucket(Site):
    """The bucket is `lake`."""

    def __enter__(self):
        self.s3("lake")
        self.lake, self.holds, self.refusal = self.folder / "s3/lake", [], lambda request: None
        self.enter_context(through_gateway(self, self._answer))
        return self

    def _answer(self, request):
        for hold in self.holds:
            if hold.matches(request):
                hold.reached.set()
                hold.released.wait(100)
        return self.refusal(request)

    def hold(self, matches):
        self.holds.append(Hold(matches))
        self.callback(self.holds[-1].release)
        return self.holds[-1]

    def refuse(self, matches, status=403, code="AccessDenied"):
        self.refusal = lambda request: matches(request) and refusal(status, code)

    def up(self, *flags, workers=1, **how):
        self.nodes = [self.coordinator(*flags, address=self.addresses[0] if self.addresses else None, **how)]
        self.nodes += self.workers(workers, *SMALL) if workers else []
