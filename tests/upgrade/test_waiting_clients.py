"""A client that waits for its job while the cluster is upgraded without a drain."""

import shutil
import tarfile
from pathlib import Path

from harness.command_line import SMALL, both
from harness.commits import who_is_in
from harness.open_bugs import open_bug
from harness.site import Site, kill, output_of, wait_until
from upgrade.make_fixtures import ID, ROWS, SCRIPT, date_the_input


@open_bug("promise", "the client gave 75: .*another state, without the job")
def test_a_waiting_client_sends_its_job_again_after_an_upgrade(tmp_path):
    """This program stands in for the last release until it stops. The next finds the `--state` that the release left
    with the same job queued. The control is a plain restart.
    """
    with tarfile.open(Path(__file__).with_name("8f8b7ed8.tar.xz")) as archive:
        archive.extractall(tmp_path, [it for it in archive if it.name.startswith("queued-new/")], filter="data")
    scene = tmp_path / "queued-new"
    for folder, is_upgraded in both(tmp_path):
        shutil.copytree(scene / "s3/data/in", folder / "s3/data/in")
        date_the_input(folder)
        with Site(folder) as site:
            site.s3()
            first = site.coordinator()
            client = site.submit(ID, SCRIPT)
            wait_until(lambda at=site: "workers" in output_of(at, ID), "the client to say that its job waits")
            kill(first)
            site.coordinator(address=site.addresses[0], state=scene / "state" if is_upgraded else None)
            site.workers(1, *SMALL)
            code = client.wait(120)
        assert code == 0, f"the client gave {code}: {output_of(site, ID).splitlines()[-1]}"
        assert who_is_in(folder / "s3/data/t") == ROWS
