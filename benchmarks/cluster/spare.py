"""Lets a trial outlive a store's machine, as it would outlive one of a real store's servers.

The engine knows each store by a name of its own. When one stops answering, that name is pointed at a spare machine,
which generates each file when it is first asked for. A file is a function of its number, so it has the same bytes.

As a command, this generates one file: `spare.py GENERATOR... PATH`.
"""

import ctypes
import fcntl
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from waiting import request, say

CLONE_NEWNS = 0x20000
# With this many shards, shard N is just the scan file N and the parcel file N.
ONE_FILE_SHARDS = 10**9
SILENCE_S = 8
# More than these at once is the spare's own trouble, and more than it could serve.
MOST_GONE = 3


def settle(file: Path) -> None:
    """Gives a file the same ETag wherever and whenever it was made, since the server derives that from its time."""
    os.utime(file, (1e9, 1e9))


def watch_stores(urls: Sequence[str]) -> Iterator[list[int]]:
    """Yields, every second or two, the stores that have answered once and are silent now."""
    heard: dict[int, float] = {}

    def ask(store: int) -> None:
        if request(f"{urls[store]}/_faults", timeout_s=2) is not None:
            heard[store] = time.time()

    with ThreadPoolExecutor(64) as pool:
        while True:
            list(pool.map(ask, range(len(urls))))
            gone = sorted(store for store, when in heard.items() if when < time.time() - SILENCE_S)
            if len(gone) <= MOST_GONE:
                yield gone
            time.sleep(1)


class StoreNames(threading.Thread):
    """Names the stores in an /etc/hosts that only this process and its children see. Make it before other threads."""

    def __init__(self, file: Path, stores: Sequence[str], spare: str, gone_url: str, poll_s: float) -> None:
        super().__init__(daemon=True)
        self.file, self.gone_url, self.poll_s = file, gone_url, poll_s
        self.stores, self.spare = [socket.gethostbyname(host) for host in stores], socket.gethostbyname(spare)
        file.write_text(self.lines([]) + Path("/etc/hosts").read_text())
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS):
            raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["mount", "--bind", file, "/etc/hosts"], check=True)

    @staticmethod
    def of(store: int) -> str:
        return f"reweave-store-{store}"

    def lines(self, gone: Sequence[int]) -> str:
        """They have the same length whoever is gone, so that they can be overwritten while others read them."""
        addresses = [self.spare if store in gone else address for store, address in enumerate(self.stores)]
        return "".join(f"{address:15} {self.of(store)}\n" for store, address in enumerate(addresses))

    def run(self) -> None:
        gone: list[int] = []
        while True:
            if (answer := request(self.gone_url)) and json.loads(answer) != gone:
                gone = json.loads(answer)
                with self.file.open("r+") as hosts:
                    hosts.write(self.lines(gone))
                say(f"the spare now serves for the stores {gone}")
            time.sleep(self.poll_s)


def generate_file(generator: Sequence[str], file: Path) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    with file.with_name(f".{file.name}.lock").open("w") as lock, tempfile.TemporaryDirectory(dir=file.parent) as draft:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if (name := re.match(r"part-(?:empty-)?(\d+)\.", file.name)) and not file.exists():
            shard = f"{int(name[1])}/{ONE_FILE_SHARDS}"
            subprocess.run([*generator, draft, "--shard", shard], check=True, capture_output=True)
            made = Path(draft, file.parent.name, file.name)
            settle(made)
            made.rename(file)


if __name__ == "__main__":
    generate_file(sys.argv[1:-1], Path(sys.argv[-1]))
