"""A network with only loopback, whose settings a test may change."""

import ctypes
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest


def in_own_network(function):
    """Calls it on a thread with a network namespace of its own, which the processes that it starts share."""

    def call():
        if ctypes.CDLL(None).unshare(0x40000000) != 0:
            pytest.skip("this needs the right to make a network namespace")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return function()

    with ThreadPoolExecutor(1) as thread:
        return thread.submit(call).result()
