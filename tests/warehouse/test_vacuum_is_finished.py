"""A VACUUM gives 0 only once its files are gone."""

import errno

from faults.calls import FailingCalls
from harness.command_line import SMALL, alone, both, made, rows
from harness.samples import write_to
from harness.site import (
    Site,
    exit_code,
    wait_until,
)


def test_a_vacuum_whose_mount_goes_after_its_commit_does_not_give_0_with_its_files_left(tmp_path):
    for folder, is_unmounted in both(tmp_path):
        with Site(folder) as site:
            mount = made(folder / "mount")
            for number in (1, 2):
                rows(alone(folder, write_to(f"SELECT {number} AS n", f"'{mount}/t'", "overwrite")))
            disk = FailingCalls(folder, fail="open *deleting-*", error=errno.ESTALE)
            site.coordinator(env=disk.env), site.workers(1, *SMALL)
            client = site.submit("erase", f"VACUUM '{mount}/t' RETAIN 0 HOURS FORCE")
            wait_until(lambda: disk.struck, "the stale mount")
            if is_unmounted:
                mount.rename(folder / "away"), mount.mkdir()
                exit_code(client, 10)
                (folder / "away").replace(mount)
            disk.heal()
            code = client.wait(60)
            assert code == 75 or (code, len(list(mount.glob("t/*.parquet")))) == (0, 1)
