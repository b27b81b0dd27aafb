"""A hung mount under registered tables holds up only the writes that may be to them, at no cost that adds up."""

import os
import subprocess
import sys

import psutil
import pytest
from harness import REWEAVE, free_address
from harness.command_line import folder_of
from harness.processes import accepts_connections
from harness.site import output_of, wait_until
from harness.users import TOKENS, Shared
from recovery.test_bad_workers import HANG_MOUNT

pytestmark = pytest.mark.skipif(os.getuid() > 0 or not os.path.exists("/dev/fuse"), reason="this needs root and FUSE")
TABLES = 60
export = "COPY (SELECT {} AS n) TO 'output/{}' STORED AS CSV".format


def start_with_mounts_of_its_own(site, write="output"):
    """Returns the coordinator, and the start of a command that runs among its mounts."""
    site.addresses.append(address := free_address())
    site.prefixes = ["--allow-read", "input", "--allow-write", f"{write},warehouse"]
    flags = ["--listen", address, "--state", "state", "--warehouse", "warehouse", "--users", "users"]
    head = site.start("head", "unshare", "--mount", REWEAVE, "coordinator", *flags, *site.prefixes)
    wait_until(lambda: accepts_connections(address), "the coordinator")
    site.add_workers(1)
    return head, ["nsenter", "--mount", "--target", str(head.pid)]


def start_waiting(site, user, job, script):
    client = site.submit(job, script, "--token", TOKENS[user])
    wait_until(lambda: any("hangs" in (it["waiting_for"] or "") for it in site.ask("status", job)), "the job to wait")
    return client


def test_exports_beside_a_hung_mount_leave_no_thread_for_each_registered_table(tmp_path):
    with Shared(tmp_path) as site:
        head, inside = start_with_mounts_of_its_own(site)
        for number in range(TABLES):
            feed = folder_of(site.folder / "input/nfs", f"feed{number}", {"a.csv": "n\n1\n"})
            site.do("root", f"CREATE TABLE feed{number} USING CSV LOCATION '{feed}/'")
        site.start("mount", *inside, sys.executable, "-c", HANG_MOUNT, site.folder / "input/nfs")
        wait_until(lambda: "mounted" in output_of(site, "mount"), "the mount to hang")
        before = psutil.Process(head.pid).num_threads()
        clients = [start_waiting(site, "ada", f"job{number}", export(1, f"{number}.csv")) for number in range(3)]
        assert psutil.Process(head.pid).num_threads() < before + TABLES
        site.do("root", export(1, "admins.csv"))
        site.do("ada", "CREATE TABLE t (n INT)", "INSERT INTO t VALUES (1)")
        subprocess.run([*inside, "umount", "-lc", site.folder / "input/nfs"], check=True)
        assert [client.wait(100) for client in clients] == [0, 0, 0]


def test_registered_files_are_guarded_again_once_a_hung_mount_has_been_replaced(tmp_path):
    """`umount -l` frees the path, but the calls that were under way never return."""
    with Shared(tmp_path) as site:
        _, inside = start_with_mounts_of_its_own(site)
        nfs = folder_of(tmp_path / "output", "nfs")
        (tmp_path / "output/data").symlink_to("nfs")
        site.do("root", export(1, "data/feed/a.csv"), "CREATE TABLE feed USING CSV LOCATION 'output/data/feed/'")
        site.do("root", "ALTER TABLE feed OWNER TO ada")
        site.start("mount", *inside, sys.executable, "-c", HANG_MOUNT, nfs)
        wait_until(lambda: "mounted" in output_of(site, "mount"), "the mount to hang")
        elsewhere = start_waiting(site, "bo", "elsewhere", export(3, "elsewhere.csv"))
        subprocess.run([*inside, "umount", "-lc", nfs], check=True)
        assert elsewhere.wait(100) == 0
        assert "belongs to ada" in site.by("bo", export(2, "nfs/feed/a.csv")).stderr
        assert site.do("ada", "FROM feed") == ["1"]


def test_registered_files_are_not_written_while_their_link_lies_on_a_hung_mount(tmp_path):
    with Shared(tmp_path) as site:
        _, inside = start_with_mounts_of_its_own(site)
        nfs = folder_of(tmp_path / "input", "nfs")
        (nfs / "feed").symlink_to(tmp_path / "output/feed")
        site.do("root", export(1, "feed/a.csv"), "CREATE TABLE feed USING CSV LOCATION 'input/nfs/feed/'")
        site.start("mount", *inside, sys.executable, "-c", HANG_MOUNT, nfs)
        wait_until(lambda: "mounted" in output_of(site, "mount"), "the mount to hang")
        his = start_waiting(site, "bo", "his", export(2, "feed/a.csv"))
        subprocess.run([*inside, "umount", "-lc", nfs], check=True)
        assert his.wait(100) == 2
        assert site.do("root", "FROM feed") == ["1"]


def test_a_hung_mount_holds_up_no_write_to_a_bucket(tmp_path):
    with Shared(tmp_path) as site:
        site.s3("lake")
        _, inside = start_with_mounts_of_its_own(site, write="s3://lake")
        nfs = folder_of(tmp_path / "input", "nfs", {"a.csv": "n\n1\n"})
        site.do("root", "CREATE TABLE feed USING CSV LOCATION 'input/nfs/'")
        site.start("mount", *inside, sys.executable, "-c", HANG_MOUNT, nfs)
        wait_until(lambda: "mounted" in output_of(site, "mount"), "the mount to hang")
        assert site.do("bo", "COPY (SELECT 2 AS n) TO 's3://lake/t' STORED AS DELTA", "FROM 's3://lake/t'") == ["2"]
