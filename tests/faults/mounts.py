"""Disks that are small, or not mounted."""

import os
import subprocess
from contextlib import contextmanager

import pytest
from harness import REWEAVE


@contextmanager
def mounted(folder, *argv):
    folder.mkdir(parents=True, exist_ok=True)
    if subprocess.run(["mount", *argv, folder]).returncode:
        pytest.skip("this needs the right to mount")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder])


@contextmanager
def unmounted(folder):
    """Shows an empty folder in its place, as a bare mount point does. What is written there is hidden afterwards."""
    disk = folder.rename(folder.with_name("disk"))
    folder.mkdir()
    yield
    folder.rename(folder.with_name("hidden"))
    disk.rename(folder)


def start_with_disk(cluster, name, size, *argv):
    """Adds a last argument: the folder of a file system of this size, which only this node sees and which goes with
    it.
    """
    (folder := cluster.folder / name).mkdir(exist_ok=True)
    return cluster.start(
        name,
        "unshare",
        "--mount",
        *["--map-root-user"] * (os.getuid() > 0),
        "sh",
        "-c",
        f'mount -t tmpfs -o size={size} none "$0" && exec "$@"',
        folder,
        REWEAVE,
        *argv,
        folder,
    )


def worker_with_disk(cluster, name, size, *flags):
    return start_with_disk(cluster, name, size, "worker", *cluster.target, "--name", name, *flags, "--dir")
