"""An id keeps its outcome although this release refuses its script.

The archive has the `--state` and the warehouse of 31fb1c37, after `CREATE TABLE s AS SELECT 1 AS id` and `LOAD`.
"""

import os
import tarfile
from pathlib import Path

from harness.open_bugs import open_bug
from harness.warehouse import with_warehouse

LOAD = "INSERT INTO s FROM 's'"
# The history names the table by the path that it had then.
HOME = Path("/tmp/reweave-31fb1c37-refused")


def send_again(folder, *kept):
    with tarfile.open(Path(__file__).with_name("31fb1c37-refused.tar.xz")) as archive:
        archive.extractall(folder, [it for it in archive if it.name.startswith(kept)], filter="data")
    # They are of today, or the history would expire.
    for file in folder.rglob("*"):
        os.utime(file)
    with with_warehouse(folder, workers=1) as cluster:
        cluster.run(LOAD, id="load", arguments=["--patience", "10s"])
        assert cluster.run("FROM s").rows.num_rows == 2


def test_a_committed_id_gives_0_although_its_script_is_now_refused(tmp_path):
    HOME.unlink(missing_ok=True)
    HOME.symlink_to(tmp_path)
    send_again(tmp_path, "state", "warehouse")
    HOME.unlink()


@open_bug("promise", shows="may be a location or a name")
def test_a_forgotten_id_gives_0_although_its_script_is_now_refused(tmp_path):
    send_again(tmp_path, "warehouse")
