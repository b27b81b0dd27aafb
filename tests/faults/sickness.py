"""Makes a worker limp: it still answers, but its disk, its link or its core is of little use.

Each sickness is a function of the network and the node. It begins at once, and returns something that can `heal()` it
and can say whether it `struck()`. The fault tests and the benchmarks share them.
"""

import functools
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

HEALTHY, HUNG = -1, 0


@functools.cache
def _library(name):
    """Returns its folder too, which is deleted when nothing refers to it any more."""
    folder = tempfile.TemporaryDirectory(prefix="reweave-sick-disk-")
    library = Path(folder.name) / f"{name}.so"
    subprocess.run(["cc", "-O", "-shared", "-fPIC", "-o", library, Path(__file__).with_name(f"{name}.c")], check=True)
    return library, folder


def give_fallible_disk(node):
    """Call it before the node starts. Its disk stays healthy until it is made sick, but nothing is ever cached."""
    node.prefix = [*node.prefix, "env", f"LD_PRELOAD={_library('sick_disk')[0]}", f"SICK_DISK={node.folder}"]


class SickDisk:
    def __init__(self, node, read_rate=HEALTHY, write_rate=HEALTHY):
        self._rates, self._struck = (Path(f"{node.folder}.{ending}") for ending in ("rates", "struck"))
        self._rates.write_text(f"{read_rate} {write_rate}")

    def struck(self):
        return self._struck.exists()

    def heal(self):
        self._rates.unlink(missing_ok=True)


class SickFiles:
    """Each "read" or "write" of the `files` under `folder` hangs, or else fails with `error`. With "garble", the first
    bytes of each such file are written wrong.

    Of the workers that are started with it, only the first to make such a call is sick.
    """

    def __init__(self, folder, call, files, error=0):
        self._mark = Path(tempfile.mkdtemp(prefix="sick-", dir=folder)) / "struck"
        self._env = {
            "LD_PRELOAD": str(_library("sick_files")[0]),
            "SICK_CALL": call,
            "SICK_FILES": str(folder.resolve() / files),
            "SICK_ERROR": str(error or int(call == "garble")),
            "SICK_MARK": str(self._mark),
        }

    def env(self, name):
        return self._env | {"SICK_NAME": name}

    def start(self, node):
        return node.start(self.env(node.name))

    def struck(self):
        """The name of the worker that is sick, once one is."""
        return os.readlink(self._mark) if self._mark.is_symlink() else None

    def make_noisy(self):
        """Charges a thread that hangs with 15 ms of CPU every 3 s, as interrupts or page faults might."""
        self._mark.with_suffix(".noisy").touch()

    def heal(self):
        self._mark.with_suffix(".healed").touch()


class Starvation:
    """Lets the process run for only that share of each 100 ms, as a quota on its CPU would."""

    def __init__(self, node, share):
        self._share = share
        self._process, self._turns, self._healed = node.process, 0, threading.Event()
        self._thread = threading.Thread(target=self._take_turns, daemon=True)
        self._thread.start()

    def _take_turns(self):
        while self._process.running and not self._healed.is_set():
            # A trial wakes all its workers as it lets the job run, and a quick job would end before the next turn.
            until = time.monotonic() + 0.1 * (1 - self._share)
            while (left_s := until - time.monotonic()) > 0 and not self._healed.is_set():
                self._process.signal(signal.SIGSTOP)
                self._healed.wait(min(left_s, 0.003))
            self._process.signal(signal.SIGCONT)
            time.sleep(0.1 * self._share)
            self._turns += 1

    def struck(self):
        return self._turns > 1

    def heal(self):
        self._healed.set()
        self._thread.join()


def disk_hangs_on_reads(network, node):
    return SickDisk(node, read_rate=HUNG)


def disk_hangs_on_writes(network, node):
    return SickDisk(node, write_rate=HUNG)


def disk_reads_1_mb_a_second(network, node):
    return SickDisk(node, read_rate=1_000_000)


def link_drops_large_packets(network, node):
    return network.isolate(node, only="meta length > 1000")


def link_loses_30_percent(network, node):
    return network.isolate(node, only="numgen random mod 100 < 30")


def link_has_8_mbit_a_second(network, node):
    return network.throttle(node, "8mbit")


def cpu_is_2_percent(network, node):
    return Starvation(node, 0.02)


OF_DISKS = [disk_hangs_on_reads, disk_hangs_on_writes, disk_reads_1_mb_a_second]
OF_LINKS = [link_drops_large_packets, link_loses_30_percent, link_has_8_mbit_a_second]
ALL = [*OF_DISKS, *OF_LINKS, cpu_is_2_percent]
