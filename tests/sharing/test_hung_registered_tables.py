"""A mount that hangs under registered tables costs jobs elsewhere nothing that adds up."""

import os
import sys

import psutil
import pytest
from harness import REWEAVE, free_address
from harness.command_line import folder_of
from harness.processes import accepts_connections
from harness.site import output_of, wait_until
from harness.users import Shared
from recovery.test_bad_workers import HANG_MOUNT

TABLES = 60


@pytest.mark.skipif(os.getuid() > 0 or not os.path.exists("/dev/fuse"), reason="this needs root and FUSE")
def test_exports_beside_a_hung_mount_leave_no_thread_for_each_registered_table(tmp_path):
    with Shared(tmp_path) as site:
        site.addresses.append(address := free_address())
        site.prefixes = ["--allow-read", "input", "--allow-write", "output,warehouse"]
        flags = ["--listen", address, "--state", "state", "--warehouse", "warehouse", "--users", "users"]
        head = site.start("head", "unshare", "--mount", REWEAVE, "coordinator", *flags, *site.prefixes)
        wait_until(lambda: accepts_connections(address), "the coordinator")
        site.add_workers(1)
        for number in range(TABLES):
            feed = folder_of(site.folder / "input/nfs", f"feed{number}", {"a.csv": "n\n1\n"})
            site.do("root", f"CREATE TABLE feed{number} USING CSV LOCATION '{feed}/'")
        inside = ["nsenter", "--mount", "--target", head.pid]
        site.start("mount", *inside, sys.executable, "-c", HANG_MOUNT, site.folder / "input/nfs")
        wait_until(lambda: "mounted" in output_of(site, "mount"), "the mount to hang")
        before = psutil.Process(head.pid).num_threads()
        for number in range(3):
            site.do("ada", f"COPY (SELECT 1 AS n) TO 'output/{number}.csv' STORED AS CSV")
        assert psutil.Process(head.pid).num_threads() < before + TABLES
