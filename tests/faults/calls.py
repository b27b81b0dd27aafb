"""Errors of a file system, a trace of calls on files, and a wrong clock, for the processes that are given `env`.

faults = FailingCalls(tmp_path, fail="stat */in/b.csv", times=1)
run_local(tmp_path, script, env=faults.env)
assert faults.struck
"""

import errno
import functools
import os
import subprocess
import tempfile
import time
from pathlib import Path


@functools.cache
def _library():
    """Returns its folder too, which is deleted when nothing refers to it any more."""
    folder = tempfile.TemporaryDirectory(prefix="reweave-failing-calls-")
    library, source = Path(folder.name) / "failing_calls.so", Path(__file__).with_name("failing_calls.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return library, folder


class FailingCalls:
    """An event is a call and its path. The calls are `open`, `read`, `sync`, `stat` and `list`. The start of a thread is
    `thread` and the program's command, such as `planner`.

    `fail`, `hold`, `after` and `note` are patterns of events, in which `*` also matches a slash. Those of `fail` give
    `error`, once there has been an event of `after`, and at most `times` times among all the processes. Those of
    `hold` wait instead, until `heal` is called.
    """

    def __init__(
        self, folder, *, fail=None, hold=None, after=None, times=None, error=errno.EIO, note=None, days_ahead=None
    ):
        self._folder = Path(tempfile.mkdtemp(prefix="calls-", dir=folder))
        settings = {"fail": fail, "after": after, "times": times, "error": error, "note": note}
        settings |= {"hold": hold, "days_ahead": days_ahead, "folder": self._folder}
        self.env = {f"CALLS_{name.upper()}": str(value) for name, value in settings.items() if value is not None}
        self.env["LD_PRELOAD"] = str(_library()[0])

    @property
    def struck(self):
        """Whether any call has failed or been held."""
        return (self._folder / "struck-0").is_symlink()

    @property
    def notes(self):
        """The events of `note` that were let through, in order."""
        notes = self._folder / "notes"
        return notes.read_text().splitlines() if notes.exists() else []

    def heal(self):
        (self._folder / "healed-0").symlink_to("made")


def make_older(folder, days):
    for file in folder.rglob("*"):
        os.utime(file, (time.time() - days * 86400,) * 2)
