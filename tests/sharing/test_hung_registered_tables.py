"""A mount that hangs under registered tables costs jobs elsewhere nothing that adds up."""

import os
import subprocess
import sys

import psutil
import pytest
from harness import REWEAVE, free_address
from harness.command_line import folder_of
from harness.processes import accepts_connections
from harness.site import output_of, wait_until
from harness.users import Shared
from recovery.test_bad_workers import HANG_MOUNT

pytestmark = pytest.mark.skipif(os.getuid() > 0 or not os.path.exists("/dev/fuse"), reason="this needs root and FUSE")
TABLES = 60


def start_with_mounts_of_its_own(site):
    """Returns the coordinator, and the start of a command that runs among its mounts."""
    site.addresses.append(address := free_address())
    site.prefixes = ["--allow-read", "input", "--allow-write", "output,warehouse"]
    flags = ["--listen", address, "--state", "state", "--warehouse", "warehouse", "--users", "users"]
    head = site.start("head", "unshare", "--mount", REWEAVE, "coordinator", *flags, *site.prefixes)
    wait_until(lambda: accepts_connections(address), "the coordinator")
    site.add_workers(1)
    return head, ["nsenter", "--mount", "--target", str(head.pid)]


def test_exports_beside_a_hung_mount_leave_no_thread_for_each_registered_table(tmp_path):
    with Shared(tmp_path) as site:
        head, inside = start_with_mounts_of_its_own(site)
        for number in range(TABLES):
            feed = folder_of(site.folder / "input/nfs", f"feed{number}", {"a.csv": "n\n1\n"})
            site.do("root", f"CREATE TABLE feed{number} USING CSV LOCATION '{feed}/'")
        site.start("mount", *inside, sys.executable, "-c", HANG_MOUNT, site.folder / "input/nfs")
        wait_until(lambda: "mounted" in output_of(site, "mount"), "the mount to hang")
        before = psutil.Process(head.pid).num_threads()
        for number in range(3):
            site.do("ada", f"COPY (SELECT 1 AS n) TO 'output/{number}.csv' STORED AS CSV")
        assert psutil.Process(head.pid).num_threads() < before + TABLES


def test_registered_files_are_guarded_again_once_a_hung_mount_has_been_replaced(tmp_path):
    """`umount -l` frees the path, but the calls that were under way never return."""
    export = "COPY (SELECT {} AS n) TO 'output/{}' STORED AS CSV".format
    with Shared(tmp_path) as site:
        _, inside = start_with_mounts_of_its_own(site)
        nfs = folder_of(tmp_path / "output", "nfs")
        (tmp_path / "output/data").symlink_to("nfs")
        site.do("ada", export(1, "data/feed/a.csv"), "CREATE TABLE feed USING CSV LOCATION 'output/data/feed/'")
        site.start("mount", *inside, sys.executable, "-c", HANG_MOUNT, nfs)
        wait_until(lambda: "mounted" in output_of(site, "mount"), "the mount to hang")
        site.do("bo", export(3, "elsewhere.csv"))
        subprocess.run([*inside, "umount", "-lc", nfs], check=True)
        assert "belongs to ada" in site.by("bo", export(2, "nfs/feed/a.csv")).stderr
        assert site.do("ada", "FROM feed") == ["1"]
