"""Clocks that are wrong, and files that are older than they are."""

import json
import os
import shutil
import subprocess
import time

import pytest
from harness.command_line import rows


def wrong_clock(offset):
    """The variables that shift one process's clock by `offset`, such as `-30d`. The times of files stay the disk's."""
    if not shutil.which("faketime"):
        pytest.skip("this needs faketime")
    library = subprocess.check_output(["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    return dict(LD_PRELOAD=library, FAKETIME=offset, NO_FAKE_STAT="1", FAKETIME_DONT_FAKE_MONOTONIC="1")


def days_ago(days):
    """The variables under which a process lives so many days in the past."""
    return wrong_clock(f"-{days}d")


def backdate_files(folder, days):
    """Dates back each file that is younger than that."""
    then = time.time() - days * 86_400
    for path in folder.rglob("*"):
        if path.stat().st_mtime > then:
            os.utime(path, (then, then))


def backdate_table(table, days):
    """Leaves a table in a folder as it would be if all of it had been written so many days ago."""
    for file in filter(lambda it: it.is_file(), table.rglob("*")):
        written = file.stat().st_mtime - days * 86_400
        if file.suffix == ".json":
            actions = [json.loads(line) for line in file.read_text().splitlines()]
            for fields in (fields for action in actions for fields in action.values()):
                for name in {"timestamp", "modificationTime", "deletionTimestamp", "createdTime"} & set(fields):
                    fields[name] -= int(days * 86_400_000)
            file.write_text("".join(json.dumps(action) + "\n" for action in actions))
        os.utime(file, (written, written))


def in_one_second(cluster, before, statements):
    """Runs statements on a new table `{t}` until all of `statements` fall in one second of the clock. Gives that
    table's name.
    """
    for table in (f"quick{number}" for number in range(300)):
        for statement in before:
            rows(cluster.run(statement.format(t=table)))
        time.sleep(1.01 - time.time() % 1)
        start = int(time.time())
        for statement in statements:
            rows(cluster.run(statement.format(t=table)))
        if int(time.time()) == start:
            return table
    pytest.fail("the statements never fell in one second")
